#pragma once

// The NBD wire format, as specified in the NetworkBlockDevice project's doc/proto.md.

#include <cstdint>

#include <boost/endian/arithmetic.hpp>

namespace buddy::nbd {

using Big16 = boost::endian::big_uint16_t;
using Big32 = boost::endian::big_uint32_t;
using Big64 = boost::endian::big_uint64_t;

// ---- Handshake ----

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;

inline constexpr uint16_t kFixedNewstyleFlag = 1;
inline constexpr uint16_t kNoZeroesFlag = 2;
inline constexpr size_t kMaxStringBytes = 4096;
inline constexpr size_t kExportNamePaddingBytes = 124;

enum Option : uint32_t {
  kOptionExportName = 1,
  kOptionAbort = 2,
  kOptionList = 3,
  kOptionInfo = 6,
  kOptionGo = 7,
  kOptionStructuredReply = 8,
  kOptionListMetaContext = 9,
  kOptionSetMetaContext = 10,
};

enum OptionReplyType : uint32_t {
  kReplyAck = 1,
  kReplyServer = 2,
  kReplyInfo = 3,
  kReplyMetaContext = 4,
  kReplyUnsupported = 0x80000001,
  kReplyPolicy = 0x80000002,
  kReplyInvalid = 0x80000003,
  kReplyUnknown = 0x80000006,
};

enum InfoType : uint16_t { kInfoExport = 0, kInfoBlockSize = 3 };

enum TransmissionFlag : uint16_t {
  kHasFlags = 1 << 0,
  kReadOnly = 1 << 1,
  kSendFlush = 1 << 2,
  kSendFua = 1 << 3,
  kSendTrim = 1 << 5,
  kSendWriteZeroes = 1 << 6,
  kSendDontFragment = 1 << 7,
  kCanMultiConn = 1 << 8,
  kSendFastZero = 1 << 11,
};

struct Greeting {
  Big64 magic = kGreetingMagic;
  Big64 option_magic = kOptionMagic;
  Big16 flags = kFixedNewstyleFlag | kNoZeroesFlag;
};

struct OptionHeader {
  Big64 magic = kOptionMagic;
  Big32 option = 0;
  Big32 length_bytes = 0;
};

struct OptionReplyHeader {
  Big64 magic = kOptionReplyMagic;
  Big32 option = 0;
  Big32 type = 0;
  Big32 length_bytes = 0;
};

struct ExportDescription {
  Big64 size_bytes = 0;
  Big16 flags = 0;
};

struct ExportInfo {
  Big16 type = kInfoExport;
  ExportDescription description;
};

struct BlockSizeInfo {
  Big16 type = kInfoBlockSize;
  Big32 minimum_bytes = 0;
  Big32 preferred_bytes = 0;
  Big32 maximum_bytes = 0;
};

// ---- Transmission ----

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kChunkMagic = 0x668e33ef;

// The identifier that this server gives to the "base:allocation" context.
// Selected contexts are numbered from here.
inline constexpr uint32_t kFirstContextId = 1;
inline constexpr uint32_t kDirtyState = 1;
inline constexpr uint32_t kHoleAndZeroState = 3;

enum Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

enum CommandFlag : uint16_t {
  kFua = 1 << 0,
  kNoHole = 1 << 1,
  kDontFragment = 1 << 2,
  kRequestOne = 1 << 3,
  kFastZero = 1 << 4,
};

enum ErrorNumber : uint32_t {
  kSuccess = 0,
  kNotPermitted = 1,
  kIoError = 5,
  kInvalidArgument = 22,
  kNoSpace = 28,
  kOverflow = 75,
  kNotSupported = 95,
};

inline constexpr uint16_t kDoneFlag = 1;

enum ChunkType : uint16_t {
  kChunkNone = 0,
  kChunkData = 1,
  kChunkBlockStatus = 5,
  kChunkError = 0x8001,
};

struct RequestHeader {
  Big32 magic = kRequestMagic;
  Big16 flags = 0;
  Big16 command = 0;
  Big64 cookie = 0;
  Big64 offset_bytes = 0;
  Big32 length_bytes = 0;
};

struct SimpleReply {
  Big32 magic = kSimpleReplyMagic;
  Big32 error = 0;
  Big64 cookie = 0;
};

struct ChunkHeader {
  Big32 magic = kChunkMagic;
  Big16 flags = kDoneFlag;
  Big16 type = 0;
  Big64 cookie = 0;
  Big32 length_bytes = 0;
};

// Followed by the message.
struct ErrorChunk {
  Big32 error = 0;
  Big16 message_bytes = 0;
};

struct Extent {
  Big32 length_bytes = 0;
  Big32 state = 0;
};

}  // namespace buddy::nbd
