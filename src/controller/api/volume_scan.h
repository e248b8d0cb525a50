#pragma once

// Responses that involve every volume. They are built in slices, so that no request delays a
// heartbeat. The slices can therefore reflect different instants.

#include <functional>
#include <string>

#include "controller/api/representations.h"
#include "controller/api/route.h"

namespace spindown {

// Returns false to end the scan.
using VolumeVisitor = std::function<bool(const Leader&, const VolumeEntry&)>;

// Visits the volumes with an ID above `after_id` in ascending order. Fails with kNotLeader if the
// term ends meanwhile. Otherwise the controller is the leader when it completes.
// `start_slice` precedes the visits between two suspensions.
Task<Result<>> ScanVolumes(Controller& controller, uint64_t after_id, VolumeVisitor visit,
                           std::function<void(const Leader&)> start_slice = nullptr);

// A JSON array as text, which takes a tenth of the memory of an ApiJson.
class JsonArrayText {
 public:
  void Append(const ApiJson& element);
  size_t size() const { return size_; }
  // Returns a response with this array as the field `name`, and with the fields of `others`.
  HttpResponse MakeResponse(std::string_view name, const ApiJson& others) &&;

 private:
  std::string text_;
  size_t size_ = 0;
};

// Appends the elements of one volume to a page.
using PageAppender = std::function<void(const Leader&, const VolumeEntry&, JsonArrayText&)>;

// Responds with the array `name`, for the query parameters `after` and `limit`. A page ends after
// the volume that reaches the limit.
Task<Result<HttpResponse>> ServePage(const ApiCall& call, std::string_view name,
                                     PageAppender append);

}  // namespace spindown
