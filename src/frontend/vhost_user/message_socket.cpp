#include "frontend/vhost_user/message_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "common/check.h"

namespace buddy::vhost_user {
namespace {

constexpr size_t kMaxPayloadBytes = sizeof(ConfigHeader) + kMaxConfigBytes;
static_assert(kMaxPayloadBytes >=
              sizeof(MemoryTableHeader) + kMaxRegionCount * sizeof(MemoryRegion));

struct ControlBuffer {
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(ucred)) +
                                             CMSG_SPACE(kMaxRegionCount * sizeof(int))> bytes{};
};

}  // namespace

Result<std::optional<Message>> MessageReader::receive_message(int socket) {
  Header& header = message_.header;
  while (filled_bytes_ < sizeof(Header) + message_.payload.size()) {
    const Result<bool> has_received = receive_bytes(
        socket, filled_bytes_ < sizeof(Header)
                    ? std::as_writable_bytes(std::span(&header, 1)).subspan(filled_bytes_)
                    : std::span(message_.payload).subspan(filled_bytes_ - sizeof(Header)));
    RETURN_IF_ERROR(has_received);
    if (!*has_received) return std::nullopt;
    if (filled_bytes_ != sizeof(Header)) continue;
    if ((header.flags & kVersionMask) != kVersion || header.size_bytes > kMaxPayloadBytes) {
      return make_error(ErrorCode::kProtocolViolation,
                        "request={} has flags={:#x} and size_bytes={}, expected version {} and at "
                        "most {} bytes",
                        header.request, header.flags, header.size_bytes, kVersion,
                        kMaxPayloadBytes);
    }
    message_.payload.resize(header.size_bytes);
  }
  filled_bytes_ = 0;
  return std::exchange(message_, {});
}

Result<bool> MessageReader::receive_bytes(int socket, std::span<std::byte> destination) {
  iovec vector{destination.data(), destination.size()};
  ControlBuffer control;
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.bytes.data(),
                .msg_controllen = control.bytes.size()};
  const ssize_t size = recvmsg(socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0 && errno == EAGAIN) return false;
  if (size <= 0) return make_error(ErrorCode::kConnectionClosed, "the peer has closed");
  filled_bytes_ += size;
  for (cmsghdr* entry = CMSG_FIRSTHDR(&header); entry != nullptr;
       entry = CMSG_NXTHDR(&header, entry)) {
    if (entry->cmsg_level != SOL_SOCKET || entry->cmsg_type != SCM_RIGHTS) continue;
    ByteSpan values(reinterpret_cast<std::byte*>(CMSG_DATA(entry)), entry->cmsg_len - CMSG_LEN(0));
    for (int value = -1; consume_struct(values, value);) message_.descriptors.emplace_back(value);
  }
  if ((header.msg_flags & MSG_CTRUNC) != 0 || message_.descriptors.size() > kMaxRegionCount) {
    return make_error(ErrorCode::kProtocolViolation,
                      "a message has more than {} descriptors, or this process cannot open more",
                      kMaxRegionCount);
  }
  return true;
}

Result<> send_message(int socket, uint32_t request, uint32_t flags, ByteSpan payload,
                      std::span<const int> descriptors) {
  CHECK_LE(descriptors.size(), kMaxRegionCount);
  Header header{request, kVersion | flags, static_cast<uint32_t>(payload.size())};
  std::array vectors{iovec{&header, sizeof(header)},
                     iovec{const_cast<std::byte*>(payload.data()), payload.size()}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  ControlBuffer control;
  if (!descriptors.empty()) {
    message.msg_control = control.bytes.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* entry = CMSG_FIRSTHDR(&message);
    entry->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    entry->cmsg_level = SOL_SOCKET;
    entry->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(entry), descriptors.data(), descriptors.size_bytes());
  }
  const ssize_t size = sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (std::cmp_equal(size, sizeof(header) + payload.size())) return {};
  return make_error(ErrorCode::kConnectionClosed, "cannot send request={}: {}", request,
                    describe_errno(size < 0 ? errno : EAGAIN));
}

bool has_peer_closed(int socket) {
  pollfd event{.fd = socket, .events = POLLRDHUP};
  return poll(&event, 1, 0) > 0;
}

}  // namespace buddy::vhost_user
