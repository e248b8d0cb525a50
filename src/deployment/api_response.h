#pragma once

#include <string>

#include "deployment/api_client.h"

namespace spindown {

// Fails with kCorrupt unless `text` is a JSON object.
Result<ApiJson> ParseApiObject(const std::string& text);

// Returns the body of a successful `response`, and otherwise the server's error.
Result<std::string> TakeApiBody(HttpResponse response);

}  // namespace spindown
