#include "block_load/rbd/rbd_target.h"

#include <rbd/librbd.h>
#include <sys/eventfd.h>

#include <cstdlib>
#include <system_error>

#include "base/check.h"
#include "base/result_macros.h"
#include "runtime/posix/file_descriptor.h"

namespace spindown {
namespace {

Result<> CheckStatus(int64_t status) {
  if (status >= 0) return {};
  return MakeError(ErrorCode::kIoError, "librbd: {}", std::generic_category().message(-status));
}

class RbdTarget final : public BlockTarget {
 public:
  explicit RbdTarget(EventLoop& loop) { poller_.Spawn(PollCompletions(loop)); }
  ~RbdTarget() override {
    if (image_ != nullptr) rbd_close(image_);
    if (pool_ != nullptr) rados_ioctx_destroy(pool_);
    if (cluster_ != nullptr) rados_shutdown(cluster_);
  }

  Result<> OpenImage(const char* configuration_path, const std::string& name) {
    SPINDOWN_RETURN_IF_ERROR(CheckStatus(rados_create(&cluster_, nullptr)));
    SPINDOWN_RETURN_IF_ERROR(CheckStatus(rados_conf_read_file(cluster_, configuration_path)));
    SPINDOWN_RETURN_IF_ERROR(CheckStatus(rados_connect(cluster_)));
    SPINDOWN_RETURN_IF_ERROR(CheckStatus(rados_ioctx_create(cluster_, "rbd", &pool_)));
    SPINDOWN_RETURN_IF_ERROR(CheckStatus(rbd_open(pool_, name.c_str(), &image_, nullptr)));
    SPINDOWN_RETURN_IF_ERROR(CheckStatus(rbd_get_size(image_, &size_)));
    return CheckStatus(rbd_set_image_notification(image_, event_.value(), EVENT_TYPE_EVENTFD));
  }

  uint64_t GetSize() const override { return size_; }

  Future<Result<Payload>> Read(ByteRange range) override {
    const BufferPtr buffer = Buffer::Allocate(range.length);
    return SubmitRequest(rbd_aio_read, range.offset, Payload::FromBuffer(buffer, 0, range.length));
  }
  Future<Result<Payload>> Write(uint64_t offset, const Payload& data) override {
    return SubmitRequest(rbd_aio_write, offset, data);
  }

 private:
  // Owned by its rbd_completion_t.
  struct Request {
    Payload data;
    Promise<Result<Payload>> promise;
  };

  template <typename Operation>
  Future<Result<Payload>> SubmitRequest(Operation operation, uint64_t offset, const Payload& data) {
    auto* const request = new Request{data};
    char* const bytes = data.segments().front().buffer->bytes().data();
    rbd_completion_t completion = nullptr;
    SPINDOWN_CHECK(rbd_aio_create_completion(request, nullptr, &completion) == 0);
    SPINDOWN_CHECK(operation(image_, offset, data.size(), bytes, completion) == 0);
    return request->promise.GetFuture();
  }

  Task<> PollCompletions(EventLoop& loop) {
    while (true) {
      co_await loop.WaitUntilReadable(event_.value());
      eventfd_t event_count = 0;
      eventfd_read(event_.value(), &event_count);
      for (rbd_completion_t completion = nullptr;
           rbd_poll_io_events(image_, &completion, 1) == 1;) {
        const std::unique_ptr<Request> request(static_cast<Request*>(rbd_aio_get_arg(completion)));
        const Result<> status = CheckStatus(rbd_aio_get_return_value(completion));
        rbd_aio_release(completion);
        request->promise.SetValue(status ? Result<Payload>(request->data) : ForwardError(status));
      }
    }
  }

  rados_t cluster_ = nullptr;
  rados_ioctx_t pool_ = nullptr;
  rbd_image_t image_ = nullptr;
  uint64_t size_ = 0;
  FileDescriptor event_{eventfd(0, EFD_NONBLOCK)};
  TaskScope poller_;
};

}  // namespace

Result<std::unique_ptr<BlockTarget>> OpenRbdTarget(EventLoop& loop, const std::string& image_name) {
  // The load overwrites the image, so it never falls back to the host's default cluster.
  const char* const configuration_path = std::getenv("CEPH_CONF");
  if (configuration_path == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument, "CEPH_CONF is not set");
  }
  auto target = std::make_unique<RbdTarget>(loop);
  SPINDOWN_RETURN_IF_ERROR(target->OpenImage(configuration_path, image_name));
  return target;
}

}  // namespace spindown
