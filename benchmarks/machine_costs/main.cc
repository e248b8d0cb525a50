// Measures the primitives of the roofline with plain system calls, and prints the microseconds
// of elapsed time and of CPU time for each as JSON. Its files are in $TMPDIR.

#include <fcntl.h>
#include <poll.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <nlohmann/json.hpp>

#include <ctime>
#include <functional>
#include <thread>

#include "base/check.h"
#include "base/checksum.h"
#include "base/random.h"
#include "runtime/posix/direct_io.h"
#include "runtime/posix/file_descriptor.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Json = nlohmann::ordered_json;

constexpr Duration kMeasurementTime = 500ms;
constexpr uint64_t kOperationsPerClockReading = 16;
constexpr uint64_t kWorkingSetSize = 256 * kMiB;  // Exceeds the processor's caches.

Json MeasureOperation(const std::function<void()>& operation) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  const std::clock_t start_cpu_time = std::clock();
  Duration elapsed{};
  uint64_t count = 0;
  while (elapsed < kMeasurementTime) {
    operation();
    if (++count % kOperationsPerClockReading == 0) {
      elapsed = std::chrono::steady_clock::now() - start_time;
    }
  }
  return {{"elapsed_us", elapsed / 1.0us / count},
          {"cpu_us", 1e6 * (std::clock() - start_cpu_time) / CLOCKS_PER_SEC / count}};
}

uint64_t DrawOffset(Random& random, uint64_t size) {
  return AlignDown(random.DrawBelow(kWorkingSetSize), size);
}

void MeasureMemory(uint64_t size, Json& costs) {
  const std::string source(kWorkingSetSize, 'x');
  std::string block = GenerateRandomBytes(size);
  Random random(1);
  costs["checksum"] = MeasureOperation([&] { ComputeCrc32c(block); });
  costs["copy"] =
      MeasureOperation([&] { source.copy(block.data(), size, DrawOffset(random, size)); });
}

// Busy-polls, so that a round trip includes no wakeup.
void PollUntilReadable(tcp::socket& socket) {
  pollfd descriptor{.fd = socket.native_handle(), .events = POLLIN};
  while (poll(&descriptor, 1, 0) == 0) std::this_thread::yield();
}

// Sends `size` bytes to another thread over loopback, and waits for `reply_size` bytes.
Json MeasureSocket(uint64_t size, uint64_t reply_size) {
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  tcp::socket client(context);
  client.connect(acceptor.local_endpoint());
  client.set_option(tcp::no_delay(true));
  const std::jthread server_thread([&, server = acceptor.accept()]() mutable {
    server.set_option(tcp::no_delay(true));
    std::string request(size, '\0');
    for (boost::system::error_code error; asio::read(server, asio::buffer(request), error) > 0;) {
      asio::write(server, asio::buffer(request, reply_size));
      PollUntilReadable(server);
    }
  });
  std::string block(size, 'x');
  Json cost = MeasureOperation([&] {
    asio::write(client, asio::buffer(block));
    if (reply_size > 0) PollUntilReadable(client);
    asio::read(client, asio::buffer(block, reply_size));
  });
  client.close();
  return cost;
}

void MeasureFile(uint64_t size, Json& costs) {
  const TemporaryDirectory directory;
  const FileDescriptor file(open((directory.path() / "data").c_str(), O_RDWR | O_CREAT, 0600));
  SPINDOWN_CHECK(ftruncate(file.value(), 64 * kGiB) == 0);
  if (!TryEnableDirectIo(file.value())) fmt::print(stderr, "TMPDIR does not support direct I/O\n");
  const BufferPtr buffer = AllocateAlignedBuffer(size);
  const std::span<char> block = buffer->bytes();
  GenerateRandomBytes(size).copy(block.data(), size);
  uint64_t offset = 0;
  const auto write_block = [&] {
    SPINDOWN_CHECK(std::cmp_equal(pwrite(file.value(), block.data(), size, offset), size));
    offset += size;
  };
  const auto write_durably = [&] {
    write_block();
    SPINDOWN_CHECK(fdatasync(file.value()) == 0);
  };
  costs["durable_append"] = MeasureOperation(write_durably);
  while (offset < kWorkingSetSize) write_block();
  write_durably();
  costs["durable_overwrite"] = MeasureOperation([&] {
    offset %= kWorkingSetSize;
    write_durably();
  });
  Random random(1);
  costs["device_read"] = MeasureOperation([&] {
    SPINDOWN_CHECK(pread(file.value(), block.data(), size, DrawOffset(random, size)) > 0);
  });
}

Json MeasureAllCosts() {
  constexpr uint64_t kReplySize = 32;
  Json costs_by_size;
  for (const uint64_t size : {4 * kKiB, 128 * kKiB, kMiB, 8 * kMiB}) {
    Json& costs = costs_by_size[std::to_string(size)];
    MeasureMemory(size, costs);
    costs["socket_round_trip"] = MeasureSocket(size, kReplySize);
    costs["socket_stream"] = MeasureSocket(size, 0);
    MeasureFile(size, costs);
  }
  return costs_by_size;
}

}  // namespace
}  // namespace spindown

int main() { fmt::print("{}\n", spindown::MeasureAllCosts().dump()); }
