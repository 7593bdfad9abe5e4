#pragma once

#include <deque>

#include "common/lifetime.h"
#include "replication/replica_host.h"

namespace buddy {

// Answers the control leader's proto::CopyCheck. The leader repeats a check in each new session.
class CopyChecker {
 public:
  CopyChecker(ReplicaHost& host, std::string store_path)
      : host_(host), store_path_(std::move(store_path)) {}

  void check_copy(proto::CopyCheck check, uint64_t first_block = 0);
  // Call every kHeartbeatInterval.
  void send_durable_results();

 private:
  struct UnsavedTail {
    proto::CopyCheck result;
    std::string path;
    Buffer content;
  };

  void add_result(proto::CopyCheck result);
  void save_next_tail();

  ReplicaHost& host_;
  const std::string store_path_;
  // Each result waits until its tail is durable in a file. A failure is retried.
  std::deque<UnsavedTail> unsaved_tails_;
  std::unique_ptr<File> tail_file_;
  const std::unique_ptr<Timer> save_timer_ =
      host_.get_runtime().create_timer([this] { save_next_tail(); });
  // A result waits for its position, because a crash could otherwise undo a reported deletion.
  std::deque<std::pair<StorePosition, proto::CopyCheck>> results_;
  Lifetime lifetime_;
};

}  // namespace buddy
