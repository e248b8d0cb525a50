#pragma once

// Calls of etcd's JSON API outside the metadata store. A `url` is the client URL of a member.

#include <nlohmann/json.hpp>

#include <string>
#include <vector>

#include "http/http_client.h"

namespace spindown {

inline constexpr Duration kEtcdRequestTimeout = 5s;
// A member whose database is not verified yet serves only requests with this header.
inline constexpr const char* kEtcdUnverifiedHeader = "spindown-accept-unverified";

// Calls /v3/`method`, also at an unverified member. Fails with kNoSpace if the member refuses a
// write because of its quota, and otherwise with kUnavailable or a connection's error.
Task<Result<nlohmann::json>> CallEtcdMethod(HttpClient& http, std::string url, std::string method,
                                            nlohmann::json body,
                                            Duration timeout = kEtcdRequestTimeout);

// Returns the NOSPACE alarms. While there is one, every member refuses writes.
Task<Result<std::vector<nlohmann::json>>> ListEtcdSpaceAlarms(HttpClient& http, std::string url);

// The next write raises an alarm again if a database still exceeds its quota.
Task<Result<>> DisarmEtcdSpaceAlarms(HttpClient& http, std::string url);

// Discards all old revisions, and shrinks the database of each member of `urls` that answers.
Task<> ShrinkEtcdDatabases(HttpClient& http, std::vector<std::string> urls);

}  // namespace spindown
