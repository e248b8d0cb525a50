#pragma once

// The JSON objects of docs/reference/openapi.yaml.

#include <nlohmann/json.hpp>

#include <optional>
#include <string>

#include "controller/leader.h"
#include "controller/membership/node_status.h"
#include "controller/volumes/volume_status.h"

namespace spindown {

using ApiJson = nlohmann::ordered_json;

template <typename T>
ApiJson ToNullable(const std::optional<T>& value) {
  return value ? ApiJson(*value) : ApiJson();
}

template <typename NodeIds>
ApiJson DescribeNodeNames(const NodeIds& ids) {
  ApiJson names = ApiJson::array();
  for (const NodeId id : ids) names.push_back(FormatNodeName(id));
  return names;
}

// RFC 3339 in UTC, with milliseconds.
std::string FormatApiTime(WallTime time);

ApiJson DescribeNode(const Leader& leader, const NodeEntry& node);
ApiJson DescribeDisk(const Leader& leader, const NodeEntry& node, const NodeStatus& status,
                     uint32_t index);
ApiJson DescribeVolume(const Leader& leader, const VolumeEntry& volume);
ApiJson DescribePower(const Leader& leader);
ApiJson DescribeEvent(const Event& event);

// Returns an array. Removed nodes are omitted.
ApiJson DescribeNodes(const Leader& leader);

}  // namespace spindown
