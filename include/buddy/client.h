#pragma once

// The client library of the Buddy block store.
//
//   buddy::api::Client client("/etc/buddy/cluster.toml");
//   buddy::api::Volume volume = client.attach_volume("disk");
//   volume.write(0, std::as_bytes(std::span(text)));
//
// Every method is thread-safe. Blocking methods throw Error. Asynchronous methods run their
// callback exactly once, on the client's own thread, and throw kInvalidArgument if it is empty. A
// callback must not throw, and a blocking method of any client that is called from it fails with
// kFailedPrecondition. A moved-from object may only be destroyed.

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#pragma GCC visibility push(default)

namespace buddy::api {

enum class ErrorCode {
  kInvalidArgument = 1,
  // The volume does not exist or has been deleted.
  kNotFound,
  // The range extends past the end of the volume.
  kOutOfRange,
  // The volume has been detached, or a callback has called a blocking method.
  kFailedPrecondition,
  // The cluster could not serve the request within io_timeout, which is at most 30 s for an attach
  // or a lookup. A retry may succeed.
  kTimeout,
  kNoSpace,
  // A block fails its checksum on every copy.
  kDamaged,
  // Another client is the writer, or the attachment is read-only.
  kAttachedElsewhere,
  // The attachment has been replaced, detached or opened again, or the volume rolled back.
  kFenced,
  kOther,
  kAlreadyExists,
};

class Error : public std::runtime_error {
 public:
  Error(ErrorCode code, const std::string& message) : std::runtime_error(message), code_(code) {}

  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

struct BlockStatus {
  uint64_t length_bytes = 0;
  bool is_zero = false;
};

struct ChangedRange {
  uint64_t length_bytes = 0;
  bool is_changed = false;
};

struct Snapshot {
  std::string name;  // Without the volume's.
  uint64_t size_bytes = 0;
  std::chrono::system_clock::time_point creation_time;
};

enum class AttachMode {
  // Fails with kAttachedElsewhere while the volume has a writer. The attachment of a program that
  // has crashed ends within seconds.
  kExclusive,
  // Fences every writer.
  kForced,
};

enum class DeleteMode {
  // Fails with kAttachedElsewhere if a client has the volume attached.
  kDetachedOnly,
  kForced,
};

class ClientThread;

// An attached volume. Requests may have any alignment and length, and those that overlap take
// effect in submission order. A successful write is durable on two servers. A failed write may be
// applied wholly, partly or not at all, but not after a later request to its range has succeeded.
class Volume {
 public:
  // `error` is empty on success.
  using Callback = std::function<void(std::optional<Error> error)>;

  Volume(Volume&&) noexcept;
  // Waits for the outstanding requests and detaches. Inside a callback it does so in the
  // background.
  ~Volume();

  // Grows with Client::resize_volume, and shortly after a resize by another client. It is a
  // blocking method, except in the callbacks of this volume's client.
  uint64_t get_size_bytes() const;

  void read(uint64_t offset_bytes, std::span<std::byte> destination);
  void write(uint64_t offset_bytes, std::span<const std::byte> data);
  // Makes the range read as zero, and frees its whole blocks.
  void write_zeroes(uint64_t offset_bytes, uint64_t length_bytes);
  // Describes a non-empty prefix of the range.
  std::vector<BlockStatus> get_block_status(uint64_t offset_bytes, uint64_t length_bytes);
  // Only for a snapshot. Describes a non-empty prefix of the range: whether it was written or
  // zeroed since `earlier_name`, an earlier snapshot of the same volume.
  std::vector<ChangedRange> get_changes(const std::string& earlier_name, uint64_t offset_bytes,
                                        uint64_t length_bytes);
  // Waits for the outstanding requests, then frees the volume for another client. A request that
  // awaits spare space, or an absent copy of a damaged block, fails with kTimeout after 3 s of that
  // wait.
  void detach();

  // The library queues every request, so the caller must limit how many are outstanding.
  // `destination` must stay valid until the callback runs. `data` is copied.
  void read_async(uint64_t offset_bytes, std::span<std::byte> destination, Callback callback);
  void write_async(uint64_t offset_bytes, std::span<const std::byte> data, Callback callback);
  void write_zeroes_async(uint64_t offset_bytes, uint64_t length_bytes, Callback callback);

 private:
  friend class Client;
  struct State;

  explicit Volume(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

// A connection to one cluster, with one background thread that lives until the client, its copies
// and its volumes have been destroyed. It cannot be used in a child process after fork().
class Client {
 public:
  // `config_path` is a TOML file with a [cluster] table. Does not wait for the cluster.
  explicit Client(const std::string& config_path,
                  std::chrono::milliseconds io_timeout = std::chrono::seconds(5));

  // `name` is a volume, which this Client then attaches until it detaches or ends. It may also be
  // the endpoint of an attachment, VOLUME+VOLUME_ID-TOKEN, which `buddy volume attach --json`
  // prints as "export". That attachment outlasts the program, has its own role, and ignores `mode`.
  // In either mode, fails with kAttachedElsewhere while this Client has `name` attached.
  Volume attach_volume(const std::string& name, AttachMode mode = AttachMode::kExclusive);
  // `path` is VOLUME@NAME. The result is read-only, and excludes no other client.
  Volume open_snapshot(const std::string& path);
  // Does not attach.
  uint64_t look_up_size_bytes(const std::string& name);
  std::vector<std::string> list_volumes();
  // Lets one more client attach within `timeout`, for a live migration. It may read beside the
  // writer, which keeps writing until that client's first write fences it. An attach that the
  // network delays past `timeout` fails, and does not fence the writer.
  void allow_handover(const std::string& name,
                      std::chrono::seconds timeout = std::chrono::minutes(10));

  // These need an orchestrator's or administrator's key. After kTimeout, the change may still take
  // effect. io_timeout limits the wait for a rollback that has begun only while no controller is
  // reachable.

  // Returns when the volume can be attached. `size_bytes` is a multiple of 512.
  void create_volume(const std::string& name, uint64_t size_bytes);
  // A volume cannot shrink.
  void resize_volume(const std::string& name, uint64_t size_bytes);
  void delete_volume(const std::string& name, DeleteMode mode = DeleteMode::kDetachedOnly);
  // The snapshot holds every write that had succeeded before the call. Fails with kTimeout at once
  // while an earlier snapshot of that name is pending.
  void create_snapshot(const std::string& path);
  // Oldest first.
  std::vector<Snapshot> list_snapshots(const std::string& volume_name);
  // Fails with kFailedPrecondition while a clone depends on the snapshot.
  void delete_snapshot(const std::string& path);
  // Returns when the new volume can be attached.
  void clone_snapshot(const std::string& path, const std::string& new_name);
  // Returns when the volume has the snapshot's content. Fails with kAttachedElsewhere if a client
  // has it attached.
  void roll_back_volume(const std::string& path);

 private:
  std::shared_ptr<ClientThread> thread_;
};

}  // namespace buddy::api

#pragma GCC visibility pop
