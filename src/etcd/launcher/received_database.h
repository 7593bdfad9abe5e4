#pragma once

#include <functional>
#include <thread>

#include "etcd/launcher/member_launcher.h"
#include "runtime/timer_queue.h"

namespace buddy {

// Tests replace the clock.
struct VerifierClock {
  std::function<MonotonicTime()> get_time = read_clock;
  std::function<void(Duration)> sleep_for = [](Duration duration) {
    std::this_thread::sleep_for(duration);
  };
};

// etcd receives its leader's database in a temporary file, and renames that file before Raft learns
// of it. This verifies such files.
class ReceivedDatabaseVerifier {
 public:
  ReceivedDatabaseVerifier(EtcdMemberOptions options, EtcdMember self, VerifierClock clock = {})
      : options_(std::move(options)), self_(std::move(self)), clock_(std::move(clock)) {}

  // Call this before each of etcd's renames. It deletes every file that it cannot verify, so the
  // rename fails, the member keeps its own log, and the leader repeats the transfer.
  Result<> remove_unverified_databases();

  // Whether another member's launcher waits because it counts this member in a running majority,
  // although this member keeps refusing its leader's database. This member must then restart.
  bool is_blocking_another_member() const;

 private:
  Result<> verify_sender();
  bool has_waiting_peer() const;

  const EtcdMemberOptions options_;
  const EtcdMember self_;
  const VerifierClock clock_;
  // Whether the others could not commit without this member, and until when that is assumed.
  bool is_vote_needed_ = false;
  MonotonicTime next_probe_time_{};
  bool has_refused_ = false;  // Since the last accepted file.
  // The consecutive refusals during which its vote was needed and a peer with data waited.
  int blocking_refusal_count_ = 0;
};

}  // namespace buddy
