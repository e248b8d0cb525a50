#pragma once

// The constants and headers of the NBD protocol, as specified in doc/proto.md of
// https://github.com/NetworkBlockDevice/nbd.

#include <boost/endian/arithmetic.hpp>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/units.h"

namespace spindown::nbd {

// Big-endian and unaligned, so that a struct of them has the layout of the wire.
using Uint16 = boost::endian::big_uint16_t;
using Uint32 = boost::endian::big_uint32_t;
using Uint64 = boost::endian::big_uint64_t;

template <typename T>
concept WireType = alignof(T) == 1 && std::is_trivially_copyable_v<T>;

template <WireType T>
std::string_view ViewBytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

template <WireType T>
std::span<char> ViewWritableBytes(T& value) {
  return {reinterpret_cast<char*>(&value), sizeof(value)};
}

std::string ConcatenateBytes(const WireType auto&... values) {
  std::string bytes;
  (bytes.append(ViewBytes(values)), ...);
  return bytes;
}

inline constexpr uint32_t kPreferredBlockSize = 4 * kKiB;
inline constexpr uint32_t kMaxPayloadSize = 32 * kMiB;

// Handshake phase.

inline constexpr uint64_t kOptionMagic = 0x49484156454F5054;
inline constexpr uint16_t kFixedNewstyleFlag = 1U << 0U;
inline constexpr uint16_t kNoZeroesFlag = 1U << 1U;

struct Greeting {
  Uint64 magic = 0x4E42444D41474943;
  Uint64 option_magic = kOptionMagic;
  Uint16 flags = kFixedNewstyleFlag | kNoZeroesFlag;
};

enum OptionType : uint32_t {
  kOptionExportName = 1,
  kOptionAbort = 2,
  kOptionList = 3,
  kOptionStartTls = 5,
  kOptionInfo = 6,
  kOptionGo = 7,
  kOptionStructuredReply = 8,
  kOptionListMetaContext = 9,
  kOptionSetMetaContext = 10,
};

struct OptionHeader {
  Uint64 magic = kOptionMagic;
  Uint32 type = 0;
  Uint32 length = 0;
};

enum OptionReplyType : uint32_t {
  kReplyAck = 1,
  kReplyServer = 2,
  kReplyInfo = 3,
  kReplyMetaContext = 4,
  kReplyUnsupported = 0x80000001,
  kReplyPolicy = 0x80000002,
  kReplyInvalid = 0x80000003,
  kReplyTlsRequired = 0x80000005,
  kReplyUnknownExport = 0x80000006,
};

struct OptionReplyHeader {
  Uint64 magic = 0x3E889045565A9;
  Uint32 option = 0;
  Uint32 type = 0;
  Uint32 length = 0;
};

enum InfoType : uint16_t { kInfoExport = 0, kInfoName = 1, kInfoBlockSize = 3 };

enum TransmissionFlag : uint16_t {
  kHasFlags = 1U << 0U,
  kReadOnly = 1U << 1U,
  kCanMultiConn = 1U << 8U,
  kSendFlush = 1U << 2U,
  kSendFua = 1U << 3U,
  kRotational = 1U << 4U,
  kSendTrim = 1U << 5U,
  kSendWriteZeroes = 1U << 6U,
  kSendDontFragment = 1U << 7U,
  kCanMultiConnect = 1U << 8U,
  kSendFastZero = 1U << 11U,
};

inline constexpr std::string_view kAllocationContext = "base:allocation";
// Followed by the name of an older snapshot.
inline constexpr std::string_view kDirtyBitmapPrefix = "qemu:dirty-bitmap:";

// Transmission phase.

inline constexpr uint32_t kRequestMagic = 0x25609513;

enum CommandType : uint16_t {
  kCommandRead = 0,
  kCommandWrite = 1,
  kCommandDisconnect = 2,
  kCommandFlush = 3,
  kCommandTrim = 4,
  kCommandWriteZeroes = 6,
  kCommandBlockStatus = 7,
};

enum CommandFlag : uint16_t {
  kFuaFlag = 1U << 0U,
  kNoHoleFlag = 1U << 1U,
  kDontFragmentFlag = 1U << 2U,
  kRequestOneFlag = 1U << 3U,
  kFastZeroFlag = 1U << 4U,
};

struct Request {
  Uint32 magic = kRequestMagic;
  Uint16 flags = 0;
  Uint16 type = 0;
  Uint64 cookie = 0;
  Uint64 offset = 0;
  Uint32 length = 0;

  ByteRange range() const { return {offset, length}; }
  bool HasFlag(CommandFlag flag) const { return (flags & flag) != 0; }
};

enum ErrorValue : uint32_t {
  kSuccess = 0,
  kErrorPermission = 1,
  kErrorIo = 5,
  kErrorInvalid = 22,
  kErrorNoSpace = 28,
  kErrorOverflow = 75,
};

struct SimpleReply {
  Uint32 magic = 0x67446698;
  Uint32 error = 0;
  Uint64 cookie = 0;
};

enum ChunkType : uint16_t {
  kChunkNone = 0,
  kChunkData = 1,
  kChunkHole = 2,
  kChunkBlockStatus = 5,
  kChunkError = 0x8001,
};

inline constexpr uint16_t kChunkDoneFlag = 1U << 0U;

struct ChunkHeader {
  Uint32 magic = 0x668E33EF;
  Uint16 flags = kChunkDoneFlag;
  Uint16 type = 0;
  Uint64 cookie = 0;
  Uint32 length = 0;
};

enum BlockState : uint32_t { kStateHole = 1U << 0U, kStateZero = 1U << 1U };
inline constexpr uint32_t kStateDirty = 1U << 0U;

}  // namespace spindown::nbd
