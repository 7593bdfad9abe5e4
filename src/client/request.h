#pragma once

#include <list>
#include <optional>
#include <variant>
#include <vector>

#include "client/client.h"
#include "rpc/client_messages.h"

namespace buddy {

struct SessionUser;

// One call on an AttachedVolume, of any alignment and length.
struct VolumeRequest {
  Operation operation{};
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  // The data of a write, which writes zeros if this is empty. For other requests than reads, it
  // becomes the payload of the reply.
  Buffer data;
  std::variant<AttachedVolume::Callback<void>, AttachedVolume::Callback<Buffer>,
               AttachedVolume::Callback<BufferList>,
               AttachedVolume::Callback<std::vector<BlockStatus>>,
               AttachedVolume::Callback<proto::AttachmentResult>,
               AttachedVolume::Callback<VolumeReservation>, AttachedVolume::Callback<uint64_t>>
      callback;
  // For a control operation, which has no range: ClientRequest::length_bytes.
  uint64_t argument = 0;
  uint32_t flags = 0;  // As in ClientRequest.
  SnapshotSelection snapshots;
  WriteIdentity identity;
  bool has_session_slot = false;                    // The session has supplied `identity`.
  std::shared_ptr<proto::AttachmentChange> change;  // For kChangeAttachments.
  SessionUser* user = nullptr;                      // Null for the session's own requests.
  // Attempts with a higher request_id were sent after the submission, also of merged_writes.
  uint64_t submit_number = 0;
  uint64_t submit_read_count = 0;  // See ClientRequest. From the first reply to such an attempt.
  MonotonicTime submit_time{};
  MonotonicTime deadline{};
  std::optional<Error> error;
  // The result of a read: one piece per part, in order.
  BufferList pieces;

  // Later writes of the same range, which finish with this one. `data` and `identity` are those of
  // the last.
  std::list<VolumeRequest> merged_writes;

  // Earlier unfinished requests that conflict with this one.
  uint32_t blocker_count = 0;
  // A part waits for spare space, so no further one is sent.
  bool awaits_space = false;
  uint32_t unfinished_part_count = 0;
  // The length of the prefix that has been turned into parts.
  uint64_t split_bytes = 0;

  bool has_range() const { return operation <= Operation::kBlockStatus; }
  bool is_modification() const { return buddy::is_modification(operation); }
  uint64_t get_end_bytes() const { return offset_bytes + length_bytes; }
  bool is_finished() const { return unfinished_part_count == 0 && split_bytes == length_bytes; }
};

// A request moves between lists by splicing, so it is allocated once and iterators stay valid.
using RequestList = std::list<VolumeRequest>;

// A piece of a request that fits one ClientRequest.
struct RequestPart {
  RequestList::iterator request;
  Operation operation{};
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  size_t piece_index = 0;  // For kRead.
  // Of the unanswered attempt. request_id is 0 if there is none.
  uint64_t request_id = 0;
  uint64_t connection_number = 0;
  uint32_t refusal_count = 0;  // In this epoch.
  MonotonicTime send_time{};
  // The attempt has no data, and only asks whether the server is the primary.
  bool is_probe = false;
  bool is_repeated = false;  // An earlier attempt had the data.
  bool is_deferred = false;  // Its last reply was kWaitingForSpace.
  // Set by FlowControl.
  uint64_t charged_bytes = 0;
  bool is_bulk = false;

  // The data bytes that travel in either direction.
  uint64_t get_transfer_bytes() const;
  Buffer get_payload() const;
  // Stores the payload of a successful reply in the request. Returns false if it is malformed.
  [[nodiscard]] bool store_reply_payload(Buffer payload) const;
};

// Removes the next part from the front of what remains of `request`. It transfers at most
// `max_bytes`, a multiple of kBlockBytes.
RequestPart split_next_part(RequestList::iterator request, uint64_t max_bytes);

// The parts that remain of the write or zeroing `part` without `applied`, which lies inside it.
std::vector<RequestPart> split_remainder(const RequestPart& part, ByteRange applied);

// A refused change becomes an error.
Result<proto::AttachmentResult> decode_attachment_result(const Buffer& payload);

// Passes the request's error or result to its callback.
void run_callback(VolumeRequest& request);

}  // namespace buddy
