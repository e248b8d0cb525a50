// The input is everything that a client sends on one connection.

#include "fuzz_target.h"
#include "gateway/nbd/nbd_server.h"
#include "gateway/nbd/protocol.h"
#include "gateway/testing/fake_cluster.h"
#include "gateway/testing/memory_listener.h"

namespace spindown {
namespace {

std::string EncodeString(std::string_view text) {
  return nbd::ConcatenateBytes(nbd::Uint32(text.size())).append(text);
}

std::string EncodeOption(nbd::OptionType type, const std::string& data = "") {
  return nbd::ConcatenateBytes(nbd::OptionHeader{.type = type, .length = data.size()}) + data;
}

std::string EncodeRequest(nbd::CommandType type, uint32_t length) {
  return nbd::ConcatenateBytes(nbd::Request{.type = type, .length = length});
}

std::string EncodeShortestHandshake() {
  return nbd::ConcatenateBytes(nbd::Uint32(nbd::kFixedNewstyleFlag)) +
         EncodeOption(nbd::kOptionExportName, FakeCluster::kVolumeName);
}

std::vector<std::string> MakeSeeds() {
  const std::string name = EncodeString(FakeCluster::kVolumeName);
  const std::string query =
      name + nbd::ConcatenateBytes(nbd::Uint32(1)) + EncodeString(nbd::kAllocationContext);
  const std::string info =
      name + nbd::ConcatenateBytes(nbd::Uint16(1), nbd::Uint16(nbd::kInfoName));
  const std::string handshake =
      nbd::ConcatenateBytes(nbd::Uint32(nbd::kFixedNewstyleFlag)) +
      EncodeOption(nbd::kOptionStartTls) + EncodeOption(nbd::kOptionList) +
      EncodeOption(nbd::kOptionStructuredReply) + EncodeOption(nbd::kOptionListMetaContext, query) +
      EncodeOption(nbd::kOptionSetMetaContext, query) + EncodeOption(nbd::kOptionInfo, info) +
      EncodeOption(nbd::kOptionGo, info);
  const std::string requests =
      EncodeRequest(nbd::kCommandWrite, kSectorSize) + std::string(kSectorSize, 'a') +
      EncodeRequest(nbd::kCommandBlockStatus, 4096) + EncodeRequest(nbd::kCommandRead, 1024) +
      EncodeRequest(nbd::kCommandTrim, 512) + EncodeRequest(nbd::kCommandWriteZeroes, 512) +
      EncodeRequest(nbd::kCommandFlush, 0) + EncodeRequest(nbd::kCommandDisconnect, 0);
  return {handshake + requests, EncodeShortestHandshake() + requests};
}

bool RunInput(std::string_view input) {
  FakeCluster cluster;
  const Config config;
  VirtualProcess process(cluster.world, "gateway:1");
  MemoryMetadataStore store(cluster.metadata, process);
  MemoryListener listener;
  TaskScope scope;
  scope.Spawn(ServeNbd({process.runtime(), store, config, listener}));

  // Returns whether a read reached the manager.
  const auto run_connection = [&](std::string_view bytes) {
    cluster.received_reads.clear();
    const auto connection = listener.Connect();
    connection->to_server = bytes;
    cluster.world.RunFor(1s);
    connection->is_closed_by_client = true;
    connection->changed.NotifyAll();
    cluster.world.RunFor(1s);
    SPINDOWN_CHECK(connection->is_closed_by_server);
    for (const ByteRange range : cluster.received_reads) {
      SPINDOWN_CHECK(ByteRange{0, FakeCluster::kVolumeSize}.Contains(range));
    }
    return !cluster.received_reads.empty();
  };
  const bool is_accepted = run_connection(input);
  SPINDOWN_CHECK(run_connection(EncodeShortestHandshake() + EncodeRequest(nbd::kCommandRead, 512)));
  return is_accepted;
}

}  // namespace

const FuzzTarget kNbdFuzzTarget{"nbd", MakeSeeds, RunInput};

}  // namespace spindown
