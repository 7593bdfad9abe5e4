#include "frontend/vhost_user/descriptor_chain.h"

#include <optional>

namespace buddy::vhost_user {
namespace {

// The queue's own table, until the chain continues in an indirect one.
class DescriptorTable {
 public:
  DescriptorTable(const GuestMemory& memory, std::span<const vring_desc> direct)
      : memory_(memory), direct_(direct) {}

  Result<vring_desc> read_descriptor(uint32_t index) const {
    const uint64_t count = indirect_ ? indirect_->size_bytes / sizeof(vring_desc) : direct_.size();
    if (index >= count) {
      return make_error(ErrorCode::kOutOfRange, "descriptor {} is outside a table of {}", index,
                        count);
    }
    vring_desc descriptor{};
    if (!indirect_) {
      descriptor = direct_[index];
      std::atomic_signal_fence(std::memory_order_seq_cst);
    } else if (!memory_.read(indirect_->address + index * sizeof(vring_desc),
                             std::as_writable_bytes(std::span(&descriptor, 1)))) {
      return make_error(ErrorCode::kOutOfRange,
                        "the indirect table at {:#x} is outside the guest's memory",
                        indirect_->address);
    }
    if (descriptor.len <= ~descriptor.addr) return descriptor;
    return make_error(ErrorCode::kOutOfRange, "the descriptor for {} bytes at {:#x} wraps around",
                      descriptor.len, descriptor.addr);
  }

  Result<> enter_indirect_table(const vring_desc& descriptor) {
    if (indirect_ || (descriptor.flags & VRING_DESC_F_NEXT) != 0) {
      return make_error(ErrorCode::kProtocolViolation,
                        "an indirect descriptor is nested or has a successor");
    }
    indirect_ = {descriptor.addr, descriptor.len};
    return {};
  }

 private:
  const GuestMemory& memory_;
  const std::span<const vring_desc> direct_;
  std::optional<Segment> indirect_;
};

Result<> append_segment(DescriptorChain& chain, const vring_desc& descriptor) {
  const bool is_writable = (descriptor.flags & VRING_DESC_F_WRITE) != 0;
  if (!is_writable && !chain.writable.empty()) {
    return make_error(ErrorCode::kProtocolViolation,
                      "a readable descriptor follows a writable one");
  }
  if (descriptor.len == 0) return {};
  (is_writable ? chain.writable : chain.readable).push_back({descriptor.addr, descriptor.len});
  (is_writable ? chain.writable_bytes : chain.readable_bytes) += descriptor.len;
  return {};
}

Result<> separate_status_byte(DescriptorChain& chain, const GuestMemory& memory) {
  if (!chain.writable.empty()) {
    Segment& last = chain.writable.back();
    chain.status_address = last.address + --last.size_bytes;
    --chain.writable_bytes;
    if (last.size_bytes == 0) chain.writable.pop_back();
    if (memory.contains({chain.status_address, 1})) return {};
  }
  return make_error(ErrorCode::kProtocolViolation,
                    "the request has no status byte in the guest's memory");
}

}  // namespace

Result<DescriptorChain> read_descriptor_chain(const GuestMemory& memory,
                                              std::span<const vring_desc> table, uint16_t head) {
  DescriptorTable current_table(memory, table);
  DescriptorChain chain{.head = head};
  for (uint32_t index = head, length = 0; length < kMaxChainLength;) {
    const Result<vring_desc> descriptor = current_table.read_descriptor(index);
    if (!descriptor) return tl::unexpected(descriptor.error());
    if ((descriptor->flags & VRING_DESC_F_INDIRECT) != 0) {
      RETURN_IF_ERROR(current_table.enter_indirect_table(*descriptor));
      index = 0;
      continue;
    }
    RETURN_IF_ERROR(append_segment(chain, *descriptor));
    if ((descriptor->flags & VRING_DESC_F_NEXT) == 0) {
      RETURN_IF_ERROR(separate_status_byte(chain, memory));
      return chain;
    }
    index = descriptor->next;
    ++length;
  }
  return make_error(ErrorCode::kProtocolViolation, "a chain has more than {} descriptors",
                    kMaxChainLength);
}

}  // namespace buddy::vhost_user
