#include "deployment/bmc_access.h"

#include <map>

#include "base/result_macros.h"

namespace spindown {

BmcAccessProvider MakeBmcAccessProvider(EventLoop& loop, const DaemonCredentials& credentials,
                                        std::string default_user_name) {
  namespace fs = std::filesystem;
  // By the path of the certificate that they trust. An empty one stands for the cluster's.
  auto clients = std::make_shared<std::map<fs::path, std::unique_ptr<HttpClient>>>();
  clients->emplace("", HttpClient::Create(loop, credentials.tls()));
  return [&loop, &credentials, clients, default_user_name = std::move(default_user_name)](
             const std::string& origin) -> Result<BmcAccess> {
    SPINDOWN_ASSIGN_OR_RETURN(const HttpOrigin parsed, ParseHttpOrigin(origin));
    const auto find_file = [&](const char* name) {
      for (const std::string& subdirectory : {parsed.address.host, std::string("default")}) {
        fs::path path = credentials.directory() / "bmcs" / subdirectory / name;
        if (std::error_code error; fs::exists(path, error) || error) return path;
      }
      return fs::path();
    };

    const fs::path certificate_path = find_file("ca-cert.pem");
    if (!clients->contains(certificate_path)) {
      SPINDOWN_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load({certificate_path}));
      clients->emplace(certificate_path, HttpClient::Create(loop, tls));
    }
    BmcAccess access{*clients->at(certificate_path), default_user_name};
    if (const fs::path path = find_file("user"); !path.empty()) {
      SPINDOWN_ASSIGN_OR_RETURN(access.user_name, ReadSecret(path));
    }
    const fs::path password_path = find_file("password");
    SPINDOWN_ASSIGN_OR_RETURN(access.passwords, password_path.empty()
                                                    ? credentials.GetSecrets(kBmcPasswordFile)
                                                    : ReadSecrets(password_path));
    return access;
  };
}

}  // namespace spindown
