#pragma once

// What lets a primary recognize a repeated write. See docs/protocol.md, "Repeated writes".

#include <compare>
#include <cstdint>

namespace buddy {

// The same in every attempt and every part of one write or zeroing.
struct WriteIdentity {
  bool operator==(const WriteIdentity&) const = default;

  // Random. 0 if the write has no identity.
  uint64_t stream = 0;
  // Overlapping writes of one stream take effect in the order of their numbers.
  uint64_t number = 0;
  // Unless 0: a checksum of the range and the data of a write whose client may have sent it on an
  // earlier connection too, without saying so.
  uint64_t digest = 0;
  // The writer gives a slot to another write only once it will never repeat this one.
  uint32_t slot = 0;
  // An earlier attempt may have taken effect.
  uint8_t is_repeated = 0;
  // The writer may still repeat an earlier write that this one overlaps.
  uint8_t follows_overlapping_write = 0;
  // The client has got an error for a write with this digest, so this one is a new write.
  uint8_t is_digest_reported = 0;
  uint8_t unused = 0;
};

// The position of a write with a digest among those of its attachment.
struct WritePosition {
  auto operator<=>(const WritePosition&) const = default;

  uint64_t generation = 0;
  uint64_t number = 0;
};

// Which replies to writes with a digest have reached an attachment's guest.
struct DeliveredRange {
  bool operator==(const DeliveredRange&) const = default;

  // An earlier write may have lost its reply with a connection, and may therefore be repeated.
  WritePosition start;
  // The guest has the replies from `start` to before this number of the sender's generation. 0 if
  // it has none.
  uint64_t end_number = 0;
};

// A part of a write that is in the volume's log.
struct WriteRecord {
  bool operator==(const WriteRecord&) const = default;
  uint64_t get_end_bytes() const { return offset_bytes + length_bytes; }
  WritePosition get_position() const { return {generation, identity.number}; }

  WriteIdentity identity;
  uint64_t writer = 0;  // See get_writer_number.
  uint64_t generation = 0;
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  // These two matter only with a digest. The first: another write has taken the slot.
  uint32_t is_finished = 0;
  uint32_t is_overwritten = 0;  // By another writer, at least in part.
  DeliveredRange delivered;     // The writer's records in this range end with this one's entry.
};

}  // namespace buddy
