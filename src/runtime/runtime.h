#pragma once

// The only way in which deterministic code reaches the clock, randomness, the network and the disk.
// Production runs on io_uring; the simulator supplies a seeded implementation.
//
// Rules for every interface here:
// - One thread, the event loop's, makes all calls and runs all callbacks.
// - No callback runs inside the call that registered it.
// - Destroying an object cancels its callbacks, and is allowed inside one of them.

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "common/units.h"
#include "common/version.h"

namespace buddy {

class Timer {
 public:
  virtual ~Timer() = default;

  // Runs the callback once after `delay`, replacing any earlier deadline. With a zero delay it runs
  // after the events that are ready now and before the loop blocks, which is how callers batch.
  virtual void start(Duration delay) = 0;
  virtual void stop() = 0;
  virtual bool is_started() const = 0;
};

// No two processes have the same one, on any host.
struct ProcessId {
  auto operator<=>(const ProcessId&) const = default;

  uint32_t boot_hash = 0;
  uint32_t pid_namespace = 0;  // The observer's, in which `pid` is valid.
  uint32_t pid = 0;
  uint64_t start_ticks = 0;  // Clock ticks since the boot.
};

enum class ProcessState {
  kUnknown,
  kRunning,
  kEnded,
  kOtherBoot,  // It has ended, unless it runs on another host.
};

class ProcessWatch {
 public:
  virtual ~ProcessWatch() = default;
};

struct PeerIdentity {
  std::string description;
  // The rest is known only for a Unix socket's peer that this process can inspect.
  std::optional<ProcessId> process;
  std::vector<std::string> arguments;
  // Set if the process has been forked, and has executed no program since.
  std::optional<ProcessId> forking_parent;
};

// The bytes of a stream's packets so far, with headers, acknowledgements and this end's
// retransmissions. A value falls when the kernel's 32-bit packet count wraps.
struct StreamTraffic {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
};

// The TCP segments with data that one end of a stream has sent so far. The counts wrap.
struct SegmentCounts {
  uint32_t sent = 0;
  uint32_t retransmitted = 0;
  // The retransmissions of segments that were only late, as the receiver has reported since.
  uint32_t spurious = 0;
};

// An ordered, reliable byte stream. Destroying it closes it and discards unsent bytes.
class Stream {
 public:
  struct Handlers {
    // The bytes are valid only during the call.
    std::function<void(ByteSpan)> on_data;
    // Optional. get_unsent_bytes() has fallen to zero.
    std::function<void()> on_drained;
    // The connection attempt failed, the peer closed, or an error occurred. Called at most once.
    std::function<void(const Error&)> on_closed;
    // Optional, and called only after on_data. Returns the memory to which the next bytes would be
    // copied, or an empty buffer. The stream may receive into it, and pass that range to on_data.
    std::function<Buffer()> get_destination;
  };

  virtual ~Stream() = default;

  // Starts delivery. Call it once, before returning to the event loop.
  virtual void set_handlers(Handlers handlers) = 0;
  // Queue bytes, also before the connection is established. All sends of one loop iteration leave
  // in one system call. `send` keeps a reference to the buffer and `send_copy` copies.
  virtual void send(Buffer buffer) = 0;
  virtual void send_copy(ByteSpan bytes) = 0;
  // Queued bytes that the operating system has not yet accepted.
  virtual size_t get_unsent_bytes() const = 0;
  // What the operating system has accepted and the peer has not taken. It may include overhead.
  virtual size_t get_kernel_queue_bytes() const { return 0; }
  // Bytes that are still unsent after `deadline` are discarded, and the stream closes with
  // kTimeout.
  virtual void set_send_deadline(MonotonicTime deadline) = 0;
  // Marks the packets that this end sends with the DSCP Lower Effort (RFC 8622). Call it before
  // returning to the event loop that connected the stream.
  virtual void set_low_priority() {}
  // Empty if the operating system does not count this stream's packets.
  virtual std::optional<StreamTraffic> measure_traffic() const { return std::nullopt; }
  // All 0 if the stream has no segments.
  virtual SegmentCounts count_segments() const { return {}; }
  // Applies back-pressure. A bounded number of bytes may still arrive after pausing.
  virtual void set_receive_paused(bool is_paused) = 0;
  // Whether the peer is known to have closed, even if bytes before the close are still unread.
  virtual bool has_peer_closed() const { return false; }
  // Whether the peer is known to receive nothing more, unlike one that has only stopped sending.
  // TCP shows that only with a reset.
  virtual bool has_peer_hung_up() const { return false; }
  // Identifies the sender of the first bytes, inside their on_data. Fails if that process has
  // exited, and after a transient error.
  virtual Result<PeerIdentity> identify_peer() const { return {}; }
  // Makes an idle peer's host answer every second from now on, and returns for how long nothing has
  // arrived from it, or 0 if nothing is overdue. A host that no longer knows the connection resets
  // it.
  virtual Duration probe_peer() { return {}; }
  // The connection stays open for as long as the peer's host answers, even if the peer reads
  // nothing.
  virtual void tolerate_paused_peer() {}
};

class Listener {
 public:
  virtual ~Listener() = default;
};

// A sparse file with direct I/O. Offsets, sizes and buffer addresses are multiples of kBlockBytes.
// Operations in flight are unordered. After a power loss, each 512-byte sector of a write that was
// not yet durable holds either its old or its new content.
class File {
 public:
  // Errors are kNoSpace or kIoError.
  using Callback = std::function<void(Result<>)>;

  virtual ~File() = default;

  // The size at opening. It tells a new file from one whose content reads as zero.
  virtual uint64_t get_initial_size_bytes() const = 0;
  // Bytes that were never written read as zero, also past the end of the file.
  virtual void read(uint64_t offset_bytes, Buffer destination, Callback callback) = 0;
  // Writes the concatenation of `buffers`. With `is_durable`, this write alone is durable when the
  // callback runs.
  virtual void write(uint64_t offset_bytes, std::vector<Buffer> buffers, bool is_durable,
                     Callback callback) = 0;
  // Makes every completed operation durable.
  virtual void sync(Callback callback) = 0;
  // Reserves file-system space, so that later writes to the range cannot fail with kNoSpace.
  virtual void allocate(uint64_t offset_bytes, uint64_t size_bytes, Callback callback) = 0;
  // Returns the range's space to the file system. It then reads as zero.
  virtual void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Callback callback) = 0;
};

class Runtime {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Stream>)>;

  virtual ~Runtime() = default;

  // Reads the clock at each call, so that a lease check notices a pause of the process.
  virtual MonotonicTime get_time() = 0;
  // Hosts usually agree on it. It may jump, so no promise depends on it.
  virtual WallTime get_wall_time() = 0;
  // Uniform 64 bits. Not for secrets.
  virtual uint64_t generate_random() = 0;
  // Unpredictable in production, seeded in the simulator.
  virtual void generate_secret(std::span<std::byte> destination) = 0;

  // The simulator gives each process its own.
  virtual VersionRange get_versions() const { return get_executable_versions(); }

  // The total time for which the event loop has worked instead of waiting, or 0 if it is unknown.
  virtual Duration get_busy_time() { return {}; }

  // Makes the event loop poll instead of blocking for the next 2 ms. Returns false if it cannot.
  virtual bool start_polling() { return false; }

  virtual std::unique_ptr<Timer> create_timer(std::function<void()> callback) = 0;

  // An address is "host:port", "[IPv6]:port" or "unix:/path".
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   AcceptHandler on_accept) = 0;
  // Never blocks, also not to resolve a host name. Failures arrive through on_closed.
  virtual std::unique_ptr<Stream> connect(const std::string& address) = 0;
  // Starts resolving a host name, so that a later `connect` does not wait for DNS. The IP address
  // `hint`, unless empty, stands in until that succeeds. Returns a hint for other machines, or "".
  virtual std::string prefetch_address(const std::string& /*address*/,
                                       const std::string& /*hint*/) {
    return "";
  }

  virtual ProcessState get_process_state(const ProcessId& /*process*/) {
    return ProcessState::kUnknown;
  }
  // Runs `on_exit` once, when the process may have ended. Null if that cannot be observed.
  virtual std::unique_ptr<ProcessWatch> watch_process(const ProcessId& /*process*/,
                                                      const std::function<void()>& /*on_exit*/) {
    return nullptr;
  }

  // Creates the file durably if it is absent, and fails if another process has it open. These two
  // calls may block; they are for start-up and other rare events.
  virtual Result<std::unique_ptr<File>> open_file(const std::string& path) = 0;
  virtual Result<> rename_file(const std::string& old_path, const std::string& new_path) = 0;
};

// Returns a uniformly distributed duration between half of `delay` and `delay`.
inline Duration add_jitter(Runtime& runtime, Duration delay) {
  const auto half = static_cast<uint64_t>(delay.count() / 2);
  return Duration(half + runtime.generate_random() % (half + 1));
}

}  // namespace buddy
