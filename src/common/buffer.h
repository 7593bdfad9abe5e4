#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <type_traits>

namespace buddy {

using ByteSpan = std::span<const std::byte>;

// Returns the end of the copy. Use it for data: GCC 12's std::ranges::copy moves one byte at a time
// if the source is const. Bytes that are already at `destination` are not copied.
inline std::byte* copy_bytes(ByteSpan bytes, std::byte* destination) {
  if (!bytes.empty() && bytes.data() != destination) {
    std::memcpy(destination, bytes.data(), bytes.size());
  }
  return destination + bytes.size();
}

// A reference-counted byte range. Copies and slices share the memory, so write to a buffer only
// before passing it on.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::shared_ptr<std::byte[]> data, size_t size) : data_(std::move(data)), size_(size) {}

  // The contents are uninitialized.
  static Buffer allocate(size_t size);
  // Uninitialized and aligned to kBlockBytes, as direct I/O requires.
  static Buffer allocate_aligned(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(ByteSpan bytes);

  std::byte* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<std::byte> span() const { return {data(), size_}; }

  // The range must lie inside this buffer.
  Buffer slice(size_t offset, size_t size) const;

 private:
  std::shared_ptr<std::byte[]> data_;
  size_t size_ = 0;
};

// A fixed-layout structure whose bytes are its encoding: little-endian, without padding.
template <typename Value>
concept PackedStruct =
    std::is_trivially_copyable_v<Value> && std::has_unique_object_representations_v<Value>;

template <PackedStruct Value>
ByteSpan encode_struct(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

// Reads `value` from the front of `bytes` and advances `bytes`. Returns false if it is too short.
template <PackedStruct Value>
[[nodiscard]] bool consume_struct(ByteSpan& bytes, Value& value) {
  if (bytes.size() < sizeof(Value)) return false;
  std::memcpy(&value, bytes.data(), sizeof(Value));
  bytes = bytes.subspan(sizeof(Value));
  return true;
}

}  // namespace buddy
