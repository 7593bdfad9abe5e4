#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "client/client.h"
#include "frontend/nbd/nbd_protocol.h"
#include "frontend/nbd/nbd_socket.h"

namespace buddy {

struct NbdCommand {
  bool is_modification() const;
  uint64_t get_next_offset_bytes() const { return header.offset_bytes + split_bytes; }
  uint64_t get_remaining_bytes() const { return header.length_bytes - split_bytes; }

  nbd::RequestHeader header;
  Buffer payload;
  // The prefix that has been submitted in parts. The rest keeps its position in the queue.
  uint64_t split_bytes = 0;
};

// The commands that one connection has received and not yet submitted. The queues of one volume
// release conflicting commands in their order of arrival.
//
// A connection whose peer has closed may have unread writes, which that client resends on another.
// So a write also waits until such a connection has been read to its end, or has been closed.
class CommandQueue {
 public:
  struct Group {
    std::vector<CommandQueue*> queues;
    uint64_t last_number = 0;
  };
  using Groups = std::map<const AttachedVolume*, Group>;

  // Resumes the input of `socket` when release_commands is to be repeated.
  CommandQueue(Runtime& runtime, Groups& groups, const AttachedVolume& volume, NbdSocket& socket,
               bool is_writable);
  CommandQueue(const CommandQueue&) = delete;
  CommandQueue& operator=(const CommandQueue&) = delete;
  ~CommandQueue();

  bool is_empty() const { return entries_.empty(); }
  bool is_full() const;

  // Call it before pushing commands from newly received input.
  void handle_input() { has_checked_peers_ = false; }
  void push(NbdCommand command);
  // Passes the commands that are due to `try_execute`, until it returns false.
  void release_commands(const std::function<bool(NbdCommand&)>& try_execute);
  // The socket accepts no more input. Discards the commands.
  void stop();

 private:
  struct Entry {
    NbdCommand command;
    uint64_t number = 0;
  };

  bool has_earlier_conflict(const Entry& entry) const;
  std::vector<CommandQueue*> list_abandoned_queues() const;
  bool must_await_abandoned_sockets();
  void wake_other_queues();

  Groups& groups_;
  const Groups::iterator group_;
  NbdSocket& socket_;
  const bool is_writable_;
  std::deque<Entry> entries_;
  // Since the last input, no other connection has been found abandoned.
  bool has_checked_peers_ = false;
  // Another queue waits for this one's end, so this one's commands precede those of every other.
  bool is_awaited_ = false;
  const std::unique_ptr<Timer> wake_timer_;
  const std::unique_ptr<Timer> abandonment_timer_;
};

}  // namespace buddy
