#pragma once

// A guest's disks have separate connections, possibly on different event loops, but one memory. If
// one disk finds that memory outdated, the others must not store it either.

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "runtime/runtime.h"

namespace buddy::vhost_user {

// Thread-safe.
class GuestRegistry {
  struct Guest;

 public:
  // One connection's part in its guest. It belongs to that connection's thread.
  class Member {
   public:
    // `socket` outlives the member. Without a registry or a process, the guest has no other member.
    Member(GuestRegistry* registry, const std::optional<ProcessId>& process, int socket);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    // True from before a message is read until it has been handled.
    void set_receiving(bool is_receiving) { is_receiving_ = is_receiving; }
    // Whether any member has yet to handle a message that the front end has already sent.
    bool has_pending_messages() const;

    void mark_memory_outdated();
    bool is_memory_outdated() const;

   private:
    const std::shared_ptr<Guest> guest_;
    const int socket_;
    std::atomic<bool> is_receiving_ = false;
  };

 private:
  struct Guest {
    std::mutex mutex;
    std::set<const Member*> members;
    std::atomic<bool> is_memory_outdated = false;
  };

  std::shared_ptr<Guest> get_guest(const ProcessId& process);

  std::mutex mutex_;
  std::map<ProcessId, std::weak_ptr<Guest>> guests_;
};

}  // namespace buddy::vhost_user
