#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "base/units.h"

namespace spindown {

template <typename T>
struct Bounds {
  T minimum;
  T maximum;
};

// Receives each setting of a configuration section. Parsing, validation, TOML output and the
// settings reference all derive from these calls.
class SettingVisitor {
 public:
  virtual ~SettingVisitor() = default;

  virtual void VisitFlag(std::string_view key, bool& value, std::string_view help) = 0;
  virtual void VisitCount(std::string_view key, uint32_t& value, Bounds<uint32_t> bounds,
                          std::string_view help) = 0;
  virtual void VisitNumber(std::string_view key, double& value, Bounds<double> bounds,
                           std::string_view help) = 0;
  // Bytes, with an optional suffix K, M, G or T.
  virtual void VisitSize(std::string_view key, uint64_t& value, Bounds<uint64_t> bounds,
                         std::string_view help) = 0;
  // The suffix of `key`, "_seconds" or "_ms", is the unit.
  virtual void VisitDuration(std::string_view key, Duration& value, Bounds<Duration> bounds,
                             std::string_view help) = 0;
  // Empty `choices` allow any text.
  virtual void VisitText(std::string_view key, std::string& value,
                         std::initializer_list<std::string_view> choices,
                         std::string_view help) = 0;
};

}  // namespace spindown
