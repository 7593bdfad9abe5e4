#pragma once

#include <google/protobuf/arena.h>

#include "common/units.h"

namespace buddy {

// Holds the messages of all sessions between two flushes. They then lie together in memory that the
// last flush has left in the cache, and an idle session keeps none.
class OutboxArena {
 public:
  // The message is valid until release_messages.
  template <typename Message>
  Message* create_message() {
    return google::protobuf::Arena::CreateMessage<Message>(&arena_);
  }
  void release_messages() { arena_.Reset(); }

 private:
  static google::protobuf::ArenaOptions make_options() {
    google::protobuf::ArenaOptions options;
    options.start_block_size = 4 * kKiB;
    options.max_block_size = 64 * kKiB;
    return options;
  }

  google::protobuf::Arena arena_{make_options()};
};

}  // namespace buddy
