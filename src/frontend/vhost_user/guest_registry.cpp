#include "frontend/vhost_user/guest_registry.h"

#include <sys/ioctl.h>

#include <algorithm>

namespace buddy::vhost_user {

GuestRegistry::Member::Member(GuestRegistry* registry, const std::optional<ProcessId>& process,
                              int socket)
    : guest_(registry != nullptr && process ? registry->get_guest(*process)
                                            : std::make_shared<Guest>()),
      socket_(socket) {
  const std::lock_guard lock(guest_->mutex);
  guest_->members.insert(this);
}

GuestRegistry::Member::~Member() {
  const std::lock_guard lock(guest_->mutex);
  guest_->members.erase(this);
}

// A message leaves the socket only after is_receiving_ is set, so this order misses none.
bool GuestRegistry::Member::has_pending_messages() const {
  const std::lock_guard lock(guest_->mutex);
  return std::ranges::any_of(guest_->members, [](const Member* member) {
    int unread_bytes = 0;
    ioctl(member->socket_, FIONREAD, &unread_bytes);
    return unread_bytes > 0 || member->is_receiving_;
  });
}

void GuestRegistry::Member::mark_memory_outdated() {
  guest_->is_memory_outdated = true;
}

bool GuestRegistry::Member::is_memory_outdated() const {
  return guest_->is_memory_outdated;
}

std::shared_ptr<GuestRegistry::Guest> GuestRegistry::get_guest(const ProcessId& process) {
  const std::lock_guard lock(mutex_);
  std::erase_if(guests_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Guest>& entry = guests_[process];
  std::shared_ptr<Guest> guest = entry.lock();
  if (guest == nullptr) entry = guest = std::make_shared<Guest>();
  return guest;
}

}  // namespace buddy::vhost_user
