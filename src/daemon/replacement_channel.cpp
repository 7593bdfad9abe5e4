#include "daemon/replacement_channel.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "common/check.h"

namespace buddy {
namespace {

// A socket that a Listener has accepted also receives its peer's credentials.
struct ControlBuffer {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxRecordDescriptorCount * sizeof(int)) +
                                        CMSG_SPACE(sizeof(ucred))> bytes{};
};

tl::unexpected<Error> make_socket_error(ssize_t result) {
  if (result == 0) return make_error(ErrorCode::kConnectionClosed, "it has closed the connection");
  if (errno == EAGAIN) return make_error(ErrorCode::kTimeout, "it does not answer");
  return make_error(ErrorCode::kConnectionClosed, "{}", describe_errno(errno));
}

// Fills `destination`, and appends the descriptors that arrive with it.
Result<> receive_bytes(const FileDescriptor& socket, std::span<std::byte> destination,
                       std::vector<FileDescriptor>& descriptors) {
  while (!destination.empty()) {
    ControlBuffer control;
    iovec vector{destination.data(), destination.size()};
    msghdr header{.msg_iov = &vector,
                  .msg_iovlen = 1,
                  .msg_control = control.bytes.data(),
                  .msg_controllen = control.bytes.size()};
    const ssize_t size = TEMP_FAILURE_RETRY(recvmsg(socket.get(), &header, MSG_CMSG_CLOEXEC));
    if (size <= 0) return make_socket_error(size);
    destination = destination.subspan(size);
    for (cmsghdr* entry = CMSG_FIRSTHDR(&header); entry; entry = CMSG_NXTHDR(&header, entry)) {
      if (entry->cmsg_type != SCM_RIGHTS) continue;
      std::vector<int> values((entry->cmsg_len - CMSG_LEN(0)) / sizeof(int));
      std::memcpy(values.data(), CMSG_DATA(entry), values.size() * sizeof(int));
      for (const int value : values) descriptors.emplace_back(value);
    }
    if ((header.msg_flags & MSG_CTRUNC) != 0) {
      return make_error(ErrorCode::kIoError, "its sockets exceed the limit on open files");
    }
  }
  return {};
}

}  // namespace

Result<> send_record(const FileDescriptor& socket, const ReplacementRecord& record) {
  CHECK_LE(record.descriptors.size(), kMaxRecordDescriptorCount);
  const auto size_bytes = static_cast<uint32_t>(record.message.ByteSizeLong());
  std::string bytes(reinterpret_cast<const char*>(&size_bytes), sizeof(size_bytes));
  record.message.AppendToString(&bytes);

  ControlBuffer control;
  iovec vector{bytes.data(), bytes.size()};
  msghdr header{.msg_iov = &vector, .msg_iovlen = 1};
  if (!record.descriptors.empty()) {
    std::vector<int> values;
    values.reserve(record.descriptors.size());
    for (const FileDescriptor& descriptor : record.descriptors) values.push_back(descriptor.get());
    header.msg_control = control.bytes.data();
    header.msg_controllen = CMSG_SPACE(values.size() * sizeof(int));
    cmsghdr* entry = CMSG_FIRSTHDR(&header);
    entry->cmsg_len = CMSG_LEN(values.size() * sizeof(int));
    entry->cmsg_level = SOL_SOCKET;
    entry->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(entry), values.data(), values.size() * sizeof(int));
  }
  while (vector.iov_len > 0) {
    const ssize_t size = TEMP_FAILURE_RETRY(sendmsg(socket.get(), &header, MSG_NOSIGNAL));
    if (size <= 0) return make_socket_error(size);
    vector = {static_cast<char*>(vector.iov_base) + size, vector.iov_len - size};
    header.msg_controllen = 0;
  }
  return {};
}

Result<ReplacementRecord> receive_record(const FileDescriptor& socket) {
  ReplacementRecord record;
  uint32_t size_bytes = 0;
  RETURN_IF_ERROR(
      receive_bytes(socket, std::as_writable_bytes(std::span(&size_bytes, 1)), record.descriptors));
  const auto error = make_error(ErrorCode::kProtocolViolation, "it has sent a malformed message");
  if (size_bytes > INT32_MAX) return error;
  std::string bytes(size_bytes, '\0');
  RETURN_IF_ERROR(
      receive_bytes(socket, std::as_writable_bytes(std::span(bytes)), record.descriptors));
  if (!record.message.ParseFromString(bytes)) return error;
  return record;
}

ReplacementChannel::ReplacementChannel(FileDescriptor socket,
                                       std::function<void(Result<ReplacementRecord>)> on_received)
    : socket_(std::move(socket)),
      sender_([this] { send_queued_records(); }),
      receiver_([this, on_received = std::move(on_received)] {
        for (bool is_open = true; is_open;) {
          Result<ReplacementRecord> record = receive_record(socket_);
          is_open = record.has_value();
          if (!is_open) shutdown(socket_.get(), SHUT_RDWR);
          on_received(std::move(record));
        }
      }) {}

ReplacementChannel::~ReplacementChannel() {
  {
    const std::scoped_lock lock(mutex_);
    is_closing_ = true;
  }
  condition_.notify_one();
  sender_.join();
  shutdown(socket_.get(), SHUT_RDWR);
  receiver_.join();
}

void ReplacementChannel::send(ReplacementRecord record) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back(std::move(record));
  condition_.notify_one();
}

void ReplacementChannel::send_queued_records() {
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_closing_ || !queue_.empty(); });
    if (queue_.empty()) return;
    const ReplacementRecord record = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    // The peer must get no record after a lost one. What it has sent can still be received.
    if (!send_record(socket_, record)) shutdown(socket_.get(), SHUT_WR);
  }
}

}  // namespace buddy
