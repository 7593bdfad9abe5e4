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
#include "rpc/client_record.h"
#include "rpc/credentials.h"
#include "runtime/runtime.h"

namespace buddy {

class SharedRateLimits;
class SharedRoutes;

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
  // Optional. Returns how long the request that is being submitted has waited for this client's
  // thread. That counts towards io_timeout, up to half of it, so that every request is attempted.
  std::function<Duration()> get_submit_delay;
  // Optional. It replaces this client's own connections to the controllers.
  SharedRoutes* shared_routes = nullptr;
  // Optional. Without it, this client has each volume's whole limits to itself.
  std::shared_ptr<SharedRateLimits> shared_rate_limits;
  // Set by a server. A clone's reads of its parent are the clone's I/O, which its own limits bound.
  bool ignores_rate_limits = false;
};

using BufferList = boost::container::small_vector<Buffer, 1>;

struct VolumeInfo {
  VolumeId id{};
  uint64_t size_bytes = 0;
  // From AttachedVolume::get_info: the volume has been fenced, deleted or detached, so all requests
  // fail.
  bool is_closed = false;
  // From OpenVolume::get_info: the number of the client that attached last, as of the latest reply.
  uint64_t owner = 0;
  // From OpenVolume::get_info. 0 is unlimited.
  uint64_t max_operations_per_second = 0;
  uint64_t max_bytes_per_second = 0;
};

// A request about a volume's attachment, by a client that is not attached.
struct AttachmentCommand {
  enum class Kind {
    kInspect,
    // A client that attaches or requests a claim within `timeout` is a standby: it may read beside
    // the holder, which the first standby to write fences.
    kAllowHandover,
    // Ends the permit. Its standbys can then write only once the holder has left.
    kRevokeHandover,
    // Runs the reconnect handlers of the attached clients.
    kRequestReconnect,
    // Keeps all clients out until the controller has carried out or cancelled a deletion or a
    // rollback. Fails with kAttachedElsewhere if the volume has a client.
    kReserve,
    // The same, but a reader that may reconnect counts too.
    kReserveForRollback,
    // The same, but only a connected client counts.
    kReserveByForce,
    // The same, but no client counts.
    kReserveForForcedDeletion,
    // The NBD clients that can no longer write count as new again, except in their gateways' files.
    kForgetClients,
    // The same, also for anonymous clients that could still write but are disconnected.
    kForgetClientsByForce,
  };

  Kind kind = Kind::kInspect;
  std::chrono::seconds timeout{};
};

// Clients are given by their descriptions.
struct AttachmentStatus {
  std::optional<std::string> holder;
  bool is_holder_connected = false;
  bool is_holder_unconfirmed = false;  // See AttachmentReport.
  bool may_have_moved_owner = false;   // Likewise.
  std::vector<std::string> standbys;
  // The other clients that have the volume open.
  std::vector<std::string> readers;
  // The primary is new, and may not have heard from every standby and reader yet.
  bool may_omit_clients = false;
  // What remains of the timeout of kAllowHandover, until a standby has written.
  std::chrono::seconds handover_timeout{};
  // kReserveByForce would fail.
  bool has_active_client = false;
  // kReserveForRollback would fail.
  bool has_possible_reader = false;
  VolumeId volume{};
  // Increases with each attach, detach and rollback.
  uint64_t generation = 0;
  // The number of the reservation in force, or 0.
  uint64_t reservation = 0;
  // Only from a reservation, which has no descriptions: the ClientKeySet of the NBD clients that
  // may still reconnect.
  std::string client_keys;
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
  // Waits for the submitted requests, then frees the volume for another client. Those that await
  // a repair or spare space fail with kUnavailable within the stall bound.
  virtual void detach(Callback<void> callback) = 0;
};

struct ClaimOptions {
  // Take the volume from another live Client.
  bool is_forced = false;
  // Another user of this OpenVolume is writing, and counts as a live client.
  bool has_other_writer = false;
  // The rest is only for request_claim. See kLastWriterFlag.
  bool may_be_last_writer = false;
  ClaimRequest request;
};

struct ClaimGrant {
  WriteClaim claim;
  // The request's shared claim could attach now, unless another client is live.
  bool is_shared_claim_valid = false;
  // Those that have the request's key.
  std::vector<ClientRecord> records;
};

// A volume that several users share, such as the connections of a gateway. It reads the current
// data whoever is attached, and writes only between attach and detach. Neither a detach nor fencing
// closes it, and a detach does not wait for reads.
class OpenVolume : public AttachedVolume {
 public:
  // Takes nothing from any client. The claim is not granted while another live client is attached,
  // unless a handover is allowed.
  virtual void request_claim(const ClaimOptions& options, Callback<ClaimGrant> callback) = 0;
  // Durably stores, changes or removes `record`, as its state says. It takes effect after the
  // earlier calls of this method and of request_claim, and before later attaches and claims.
  virtual void record_client(const ClientRecord& record, Callback<void> callback) = 0;
  // Fails with kFenced if another client has written since `claim` was granted, and with
  // kAttachedElsewhere while another live client is attached. A claim may be used again, also in
  // another process, which fences its previous user.
  virtual void attach(const WriteClaim& claim, const ClaimOptions& options,
                      Callback<void> callback) = 0;
  // The unfinished writes fail with kUnavailable instead of sending another part or a retry.
  virtual void abandon_writes() = 0;
  // An open volume prevents a rollback, unless its latest request was this one with `is_idle`. For
  // `has_no_writer`, see kNoWriterFlag.
  virtual void inspect_attachment(bool is_idle, bool has_no_writer,
                                  Callback<AttachmentStatus> callback) = 0;
  // Sets kMovedOwnerFlag on all later requests, or clears it if `owner` is 0, and sends one.
  // That repeats the latest request's `is_idle` and `has_no_writer`. For `is_standby`, see
  // kMovedStandbyFlag.
  virtual void announce_moved_owner(uint64_t owner, bool is_standby,
                                    Callback<AttachmentStatus> callback) = 0;
  // See kRequestReconnect. The handler must not destroy the volume.
  virtual void set_reconnect_handler(std::function<void()> handler) = 0;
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
  // Resolves `name` at the controller, and returns the same object if that volume is open already.
  // Fails with kAttachedElsewhere if attach_volume has returned it.
  virtual void open_volume(const std::string& name,
                           Callback<std::shared_ptr<OpenVolume>> callback) = 0;
  // Fails with kAttachedElsewhere if this client has the volume attached.
  virtual void control_attachment(const std::string& name, const AttachmentCommand& command,
                                  Callback<AttachmentStatus> callback) = 0;
  virtual void look_up_volume(const std::string& name, Callback<VolumeInfo> callback) = 0;
  virtual void list_volumes(Callback<std::vector<std::string>> callback) = 0;
  virtual void collect_metrics(MetricList& metrics) const = 0;
};

std::unique_ptr<Client> create_client(Runtime& runtime, ClientOptions options);

}  // namespace buddy
