#pragma once

// The asynchronous native client. The runtime's rules on threads and callbacks apply.

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "common/buffer.h"
#include "common/identifiers.h"
#include "common/metrics.h"
#include "common/result.h"
#include "rpc/credentials.h"
#include "runtime/runtime.h"

namespace buddy {

struct ClientOptions {
  std::vector<std::string> controller_addresses;
  Credential credential;
  std::string zone;  // Optional. Primaries are placed there where possible.
  // How long a request is held and retried before it fails with the retryable error kTimeout.
  // Lookups and attaches wait at most 30 s.
  Duration io_timeout = 5s;
  // Names this process in `volume show`.
  std::string description;
  // Set by a gateway, which then appears in `buddy status`.
  std::string gateway_name;
  // Optional. Gets the time for which each request waited in this client, until its last part left.
  std::function<void(Duration)> on_request_sent;
};

using BufferList = boost::container::small_vector<Buffer, 1>;

// Lets an attachment continue in another process, or after a detach.
struct ResumeToken {
  VolumeId volume{};
  uint64_t owner = 0;

  bool operator==(const ResumeToken&) const = default;
};

struct VolumeInfo {
  VolumeId id{};
  uint64_t size_bytes = 0;
  // From AttachedVolume::get_info: the volume has been fenced, deleted or detached, so all requests
  // fail.
  bool is_closed = false;
  uint64_t owner = 0;  // From AttachedVolume::get_info.

  ResumeToken get_token() const { return {id, owner}; }
};

// A request about a volume's attachment, by a client that is not attached.
struct AttachmentCommand {
  enum class Kind {
    kInspect,
    // Within `timeout`, the next attach succeeds beside the holder's. That client is a standby: it
    // may read, and its first write fences the holder.
    kAllowHandover,
    // Runs the reconnect handlers of the attached clients.
    kRequestReconnect,
  };

  Kind kind = Kind::kInspect;
  std::chrono::seconds timeout{};
};

// Clients are given by their descriptions.
struct AttachmentStatus {
  std::optional<std::string> holder;
  bool is_holder_connected = false;
  std::vector<std::string> standbys;
  // What remains of the timeout of kAllowHandover, until a client has used it.
  std::chrono::seconds handover_timeout{};
};

struct BlockStatus {
  uint64_t length_bytes = 0;
  bool is_zero = false;
};

// An attached volume. Requests may have any alignment and length inside the volume. Overlapping
// requests take effect in submission order, and others concurrently. A successful write is durable
// on two servers. A failed write may be applied wholly, partly or not at all, but not after a later
// request to the same range has succeeded.
//
// Destroying it cancels the callbacks and detaches in the background. It must not outlive its
// Client.
class AttachedVolume {
 public:
  template <typename Value>
  using Callback = std::function<void(Result<Value>)>;

  virtual ~AttachedVolume() = default;

  // The size grows after a resize.
  virtual VolumeInfo get_info() const = 0;

  virtual void read(uint64_t offset_bytes, uint64_t length_bytes, Callback<Buffer> callback) = 0;
  // Like read, but returns the data in consecutive pieces, which saves a copy of a long range.
  virtual void read_pieces(uint64_t offset_bytes, uint64_t length_bytes,
                           Callback<BufferList> callback) {
    read(offset_bytes, length_bytes, [callback = std::move(callback)](Result<Buffer> data) {
      callback(std::move(data).map([](Buffer piece) { return BufferList{std::move(piece)}; }));
    });
  }
  virtual void write(uint64_t offset_bytes, Buffer data, Callback<void> callback) = 0;
  // Makes the range read as zero, and frees its whole blocks.
  virtual void write_zeroes(uint64_t offset_bytes, uint64_t length_bytes,
                            Callback<void> callback) = 0;
  // Makes the range read as zero, and stores its blocks like written data.
  virtual void provision_zeroes(uint64_t offset_bytes, uint64_t length_bytes,
                                Callback<void> callback) = 0;
  // Describes a non-empty prefix of the range.
  virtual void get_block_status(uint64_t offset_bytes, uint64_t length_bytes,
                                Callback<std::vector<BlockStatus>> callback) = 0;
  // Uses the permit of kAllowHandover for another user of this attachment. Fails with
  // kAttachedElsewhere if there is none, which also proves that the attachment is not fenced.
  virtual void claim_handover(Callback<void> callback) = 0;
  // See kRequestReconnect. The handler must not destroy the volume.
  virtual void set_reconnect_handler(std::function<void()> handler) = 0;
  // Waits for the submitted requests, then frees the volume for another client.
  virtual void detach(Callback<void> callback) = 0;
};

class Client {
 public:
  template <typename Value>
  using Callback = std::function<void(Result<Value>)>;

  virtual ~Client() = default;

  // Fails with kNotFound, or with kAttachedElsewhere while another live client is attached. With
  // `is_forced` it fences that client, whose requests then fail with kFenced. One Client has at
  // most one AttachedVolume per name, not counting those that are closed or detaching.
  virtual void attach_volume(const std::string& name, bool is_forced,
                             Callback<std::shared_ptr<AttachedVolume>> callback) = 0;
  // Like attach_volume, but fails with kNotFound if `name` is no longer the token's volume, and
  // with kFenced if a client has attached it since without the token. Fences the token's previous
  // user.
  virtual void resume_volume(const std::string& name, const ResumeToken& token,
                             Callback<std::shared_ptr<AttachedVolume>> callback) = 0;
  // Fails with kAttachedElsewhere if this client has the volume attached.
  virtual void control_attachment(const std::string& name, const AttachmentCommand& command,
                                  Callback<AttachmentStatus> callback) = 0;
  virtual void look_up_volume(const std::string& name, Callback<VolumeInfo> callback) = 0;
  virtual void list_volumes(Callback<std::vector<std::string>> callback) = 0;
  virtual void collect_metrics(MetricList& metrics) const = 0;
};

std::unique_ptr<Client> create_client(Runtime& runtime, ClientOptions options);

}  // namespace buddy
