#pragma once

// Carries ReplacementRecords over a Unix stream socket. Each is a 32-bit length, with which the
// descriptors travel, and the message.

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "frontend/replacement/replacement_link.h"

namespace buddy {

// These two block.
Result<> send_record(const FileDescriptor& socket, const ReplacementRecord& record);
Result<ReplacementRecord> receive_record(const FileDescriptor& socket);

// Sends and receives on threads of its own, so that a paused peer blocks no event loop.
class ReplacementChannel {
 public:
  // `on_received` runs on the channel's thread. Its last call has an error.
  ReplacementChannel(FileDescriptor socket,
                     std::function<void(Result<ReplacementRecord>)> on_received);
  // Waits until the queued records have been sent, or the peer has closed.
  ~ReplacementChannel();

  // Thread-safe.
  void send(ReplacementRecord record);

 private:
  void send_queued_records();

  const FileDescriptor socket_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<ReplacementRecord> queue_;
  bool is_closing_ = false;
  std::thread sender_;
  std::thread receiver_;
};

}  // namespace buddy
