#pragma once

#include <functional>
#include <memory>
#include <string>

#include "rpc/control.pb.h"
#include "runtime/runtime.h"

namespace buddy {

// Orders positions by term, then by index.
bool is_later_position(const proto::LogPosition& first, const proto::LogPosition& second);

// The highest log position that this controller has seen. It reaches the disk at once when the term
// changes, and otherwise within a second. A missing or empty file counts as position 0.
//
// An unreadable or damaged file is read again every second. Until a read succeeds, on_loaded is not
// called, and the owner must not call set_position.
class PositionFile {
 public:
  PositionFile(Runtime& runtime, std::unique_ptr<File> file, std::function<void()> on_loaded);

  const proto::LogPosition& get_position() const { return position_; }
  bool is_unreadable() const { return is_unreadable_; }
  void set_position(const proto::LogPosition& position);

 private:
  void read_position();
  Result<> decode_position(ByteSpan block);
  void write_position();

  std::unique_ptr<File> file_;
  std::function<void()> on_loaded_;
  std::unique_ptr<Timer> read_timer_;
  std::unique_ptr<Timer> write_timer_;
  proto::LogPosition position_;
  bool is_unreadable_ = false;
  bool is_writing_ = false;
};

}  // namespace buddy
