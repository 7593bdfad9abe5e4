#pragma once

// The asynchronous native client. The runtime's rules on threads and callbacks apply.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "attachment/attachment_table.h"
#include "common/buffer.h"
#include "common/identifiers.h"
#include "common/metrics.h"
#include "common/result.h"
#include "common/write_identity.h"
#include "rpc/cell_addresses.h"
#include "rpc/credentials.h"
#include "runtime/runtime.h"

namespace buddy {

namespace proto {
class AdminReply;
class AdminRequest;
}  // namespace proto

class SharedRateLimits;
class SharedRoutes;

struct ClientOptions {
  // Of the root cell. Without `cells`, of any cell, which is then the only one that is used.
  std::vector<std::string> controller_addresses;
  CellAddresses cells;
  // Optional. Returns the current `cells`, when the client meets a cell that they lack.
  std::function<Result<CellAddresses>()> reload_cells;
  Credential credential;
  std::string zone;  // Optional. Primaries are placed there where possible.
  // How long a request is held and retried before it fails with the retryable error kTimeout.
  // Lookups and attaches wait at most 30 s.
  Duration io_timeout = 5s;
  // Names this process in `volume show`.
  std::string description;
  // Set by a gateway, which then appears in `buddy status`.
  std::string gateway_name;
  // Where its clients connect, for the URI of `buddy volume attach`.
  std::string gateway_address;
  // Optional. Serves a request that the leader relays to a gateway. It runs on the thread that
  // talks to the controllers, and so must the callback.
  std::function<void(const proto::AdminRequest&,
                     std::function<void(const Result<proto::AdminReply>&)>)>
      serve_request;
  // Optional. Gets the time for which each request waited in this client, until its last part left.
  std::function<void(Duration)> on_request_sent;
  // Optional. Returns how long the request that is being submitted has waited for this client's
  // thread. That counts towards io_timeout, up to half of it, so that every request is attempted.
  std::function<Duration()> get_submit_delay;
  // Optional. The file that keeps the routes for reopen_volume across restarts.
  std::string route_cache_path;
  // Optional. It replaces this client's own connections to the controllers.
  SharedRoutes* shared_routes = nullptr;
  // Optional. Without it, this client has each volume's whole limits to itself.
  std::shared_ptr<SharedRateLimits> shared_rate_limits;
  // Set by a server. A clone's reads of its parent are the clone's I/O, which its own limits bound.
  bool ignores_rate_limits = false;
  // Set by a server, because buddies answer only servers. See BalancedReadSession.
  bool reads_snapshots_from_buddies = false;
};

using BufferList = boost::container::small_vector<Buffer, 1>;

struct VolumeInfo {
  VolumeId id{};
  // Other clusters use the same volume identifiers.
  uint64_t cluster_id = 0;
  uint64_t size_bytes = 0;
  // From AttachedVolume::get_info: the volume has been fenced, deleted or detached, so all requests
  // fail.
  bool is_closed = false;
  // 0 is unlimited.
  uint64_t max_operations_per_second = 0;
  uint64_t max_bytes_per_second = 0;
  // For how long, in total, those limits have delayed this client's requests.
  Duration throttled_time{};
};

// What the replies for one volume have shown to be committed. See ClientRequest.
struct Acknowledgement {
  // After a loss of entries, a later epoch has lower sequences.
  void merge(const Acknowledgement& other) {
    std::tie(epoch, sequence) =
        std::max(std::pair(epoch, sequence), std::pair(other.epoch, other.sequence));
    generation = std::max(generation, other.generation);
  }

  Epoch epoch{};
  Sequence sequence = 0;
  uint64_t generation = 0;  // 0 once the writer has ended.
};

// By cluster and volume.
using AcknowledgementMap = std::map<std::pair<uint64_t, VolumeId>, Acknowledgement>;

struct VolumeReservation {
  VolumeId volume{};
  uint64_t number = 0;
  uint64_t table_version = 0;   // It has risen if a client has opened the volume.
  std::string inherited_table;  // As in proto::VolumeReservation.
};

struct BlockStatus {
  uint64_t length_bytes = 0;
  bool is_zero = false;
};

// One of AttachedVolume's three writes, for a front end whose guest's requests outlast their view.
struct IdentifiedWrite {
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  Buffer data;                   // Empty for zeros.
  bool is_deallocating = false;  // As write_zeroes.
  // The view supplies the stream, the slot and a missing number, unless this has a stream or
  // is_repeated.
  WriteIdentity identity;
};

// An attached volume. Requests may have any alignment and length inside the volume. Overlapping
// requests take effect in submission order, and others concurrently. A successful write is durable
// on two servers. A failed write may be applied wholly, partly or not at all, but not after a later
// request to the same range has succeeded. No write is applied twice.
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
  // Fails with kIoError if the write may or may not be a repetition, and that matters.
  virtual void write_identified(IdentifiedWrite request, Callback<void> callback) {
    if (request.is_deallocating)
      return write_zeroes(request.offset_bytes, request.length_bytes, std::move(callback));
    if (request.data.empty())
      return provision_zeroes(request.offset_bytes, request.length_bytes, std::move(callback));
    write(request.offset_bytes, std::move(request.data), std::move(callback));
  }
  // For the identity of a write that the caller is about to submit.
  virtual uint64_t allocate_write_number() { return 0; }
  // Every later request tells the primary. `needs_notice` also sends a message of its own.
  virtual void confirm_delivery(DeliveredRange /*delivered*/, bool /*needs_notice*/) {}
  // Describes a non-empty prefix of the range.
  virtual void get_block_status(uint64_t offset_bytes, uint64_t length_bytes,
                                Callback<std::vector<BlockStatus>> callback) = 0;
  // Waits for the submitted requests, then frees the volume for another client. Those that await
  // a repair or spare space fail with kUnavailable within the stall bound.
  virtual void detach(Callback<void> callback) = 0;
};

// A volume that several users share, such as the connections of a gateway. Opening it changes
// nothing. It must not outlive its Client.
class OpenVolume {
 public:
  template <typename Value>
  using Callback = std::function<void(Result<Value>)>;

  virtual ~OpenVolume() = default;

  // is_closed means that the volume has been deleted.
  virtual VolumeInfo get_info() const = 0;
  // Changes take effect in the order of the calls, and wait for no read or write. A refusal fails
  // with its code and message. A change that fails with a retryable error may still take effect.
  virtual void change_attachments(proto::AttachmentChange change,
                                  Callback<proto::AttachmentResult> callback) = 0;
  // Reads and writes with `access`, from the result of a change. Requests are ordered and limited
  // together with those of the volume's other views. A write of a client that may only read fails
  // with kAttachedElsewhere. After kFenced, only this view is closed.
  //
  // A view keeps the volume open. Its detach() waits for its requests and changes no attachment,
  // and after its destruction none of its requests is sent or repeated.
  virtual std::shared_ptr<AttachedVolume> create_view(VolumeAccess access) = 0;
  // Returns the identifier of a WriteHold at the primary, for a snapshot of a group.
  virtual void hold_writes(Callback<uint64_t> callback) = 0;
  virtual Acknowledgement get_acknowledgement() const { return {}; }
  // Runs after `volume resize --reconnect`. The handler must not destroy the volume.
  virtual void set_reconnect_handler(std::function<void()> handler) = 0;
};

class Client {
 public:
  template <typename Value>
  using Callback = std::function<void(Result<Value>)>;

  virtual ~Client() = default;

  // `name` is an attachment's endpoint, or a volume that this client attaches for its own lifetime.
  // That fails with kAttachedElsewhere while the volume has a writer. With `is_forced` it fences
  // the writer, whose requests then fail with kFenced. One Client has at most one AttachedVolume
  // per name, not counting those that are closed or detaching.
  virtual void attach_volume(const std::string& name, bool is_forced,
                             Callback<std::shared_ptr<AttachedVolume>> callback) = 0;
  // Resolves `name` at the controller, and returns the same object if that volume is open already.
  virtual void open_volume(const std::string& name,
                           Callback<std::shared_ptr<OpenVolume>> callback) = 0;
  // As open_volume, for a caller that expects `volume`. If no controller answers promptly, it uses
  // that volume's last known route.
  virtual void reopen_volume(const std::string& name, VolumeId /*volume*/,
                             Callback<std::shared_ptr<OpenVolume>> callback) {
    open_volume(name, std::move(callback));
  }
  // Asks no controller. Null if the route cache has no such volume.
  virtual std::shared_ptr<OpenVolume> open_cached_route(const std::string& /*name*/,
                                                        VolumeId /*volume*/) {
    return nullptr;
  }
  // Calls `on_deleted` if a controller soon confirms that it has deleted `volume`. A failed lookup
  // does not prove that, because a controller with an empty log knows no name either.
  virtual void check_deletion(VolumeId /*volume*/, const std::function<void()>& /*on_deleted*/) {}
  // Keeps the volume open for one call of OpenVolume::change_attachments.
  virtual void change_attachments(const std::string& name, proto::AttachmentChange change,
                                  Callback<proto::AttachmentResult> callback) = 0;
  // Reserves the volume for a deletion or a rollback, which keeps all clients out until the
  // controller has carried that out or cancelled it. Without `is_forced`, fails with
  // kAttachedElsewhere if the volume has an attachment that is not fenced. As for the next
  // function, a nonzero `expected_id` fails with kNameReused if `name` is another volume's.
  virtual void reserve_volume(const std::string& name, VolumeId expected_id, bool is_forced,
                              Callback<VolumeReservation> callback) = 0;
  // Runs the reconnect handlers of the clients that have the volume open.
  virtual void request_reconnect(const std::string& name, VolumeId expected_id,
                                 Callback<void> callback) = 0;
  virtual void look_up_volume(const std::string& name, Callback<VolumeInfo> callback) = 0;
  virtual void list_volumes(Callback<std::vector<std::string>> callback) = 0;
  // Of the volumes that are not open, and whose writer may reconnect.
  virtual AcknowledgementMap list_acknowledgements() const { return {}; }
  // For a process that continues another's attachments, and so must notice the loss of its writes.
  virtual void add_acknowledgement(uint64_t /*cluster_id*/, VolumeId /*volume*/,
                                   const Acknowledgement& /*acknowledgement*/) {}
  // Leaves the file of route_cache_path to another process.
  virtual void close_route_cache() {}
  virtual void collect_metrics(MetricList& metrics) const = 0;
};

std::unique_ptr<Client> create_client(Runtime& runtime, ClientOptions options);

}  // namespace buddy
