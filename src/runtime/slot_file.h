#pragma once

// A small set of records that survives restarts. The file is an array of checksummed 512-byte
// slots, so each record changes atomically. Free slots have a checksum too, and each slot counts
// the blocks that were completely written before it, so a slot that reads as zero in one of those
// is damage.

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace buddy {

class SlotFile {
 public:
  using Callback = std::function<void(Result<>)>;
  using RecordMap = std::map<size_t, std::string>;  // By slot.

  static constexpr size_t kMaxRecordBytes = 496;

  // `on_loaded` fails with kDamaged for a file that is damaged or of another version. The object
  // is then empty, and its first change overwrites the file. Call no method before `on_loaded`.
  static Result<std::unique_ptr<SlotFile>> open(Runtime& runtime, const std::string& path,
                                                std::function<void(Result<RecordMap>)> on_loaded);

  size_t allocate_slot();
  // `record` is not empty.
  void store_record(size_t slot, std::string_view record);
  void free_slot(size_t slot);
  // Creates the file again if it has been deleted or replaced.
  void verify_file();

  // Runs `callback`, possibly inside this call, once all changes so far are durable or have failed.
  void call_when_durable(Callback callback);

 private:
  SlotFile(Runtime& runtime, std::string path, std::unique_ptr<File> file,
           std::function<void(Result<RecordMap>)> on_loaded);

  void read_file();
  Result<RecordMap> decode_slots(ByteSpan bytes);
  void set_slot(size_t slot, std::string_view record);
  void start_write();
  void write_blocks(size_t first_block, size_t end_block, Callback callback);
  void finish_write(const Result<>& result);

  Runtime& runtime_;
  const std::string path_;
  // Null after a failure, so that the next write opens the path again and writes everything.
  std::unique_ptr<File> file_;
  std::function<void(Result<RecordMap>)> on_loaded_;
  // By slot, for whole blocks. That of a free slot is empty.
  std::vector<std::string> records_;
  // The blocks at the start of file_ that are durable and have no slot that was never written.
  size_t initialized_block_count_ = 0;
  std::set<size_t> free_slots_;
  std::set<size_t> dirty_slots_;

  bool is_writing_ = false;
  bool is_rewriting_ = false;
  // For the write in flight, and for the one after it.
  std::vector<Callback> current_callbacks_;
  std::vector<Callback> next_callbacks_;
  std::unique_ptr<Timer> write_timer_;
};

}  // namespace buddy
