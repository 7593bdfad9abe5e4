#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "checkers/sector_content.h"
#include "common/result.h"

namespace buddy {

// Checks what the clients of one volume observe: linearizability per sector (invariant 3), and one
// writer at a time.
//
// No search is needed. A client applies overlapping requests in submission order, and a fenced
// client's requests have no effect, so submission order is the only legal linearization order.
class VolumeHistory {
 public:
  enum class Kind { kRead, kWrite, kZero, kBlockStatus };

  struct Request {
    Kind kind = Kind::kRead;
    uint64_t attachment = 0;
    uint64_t first_sector = 0;
    uint64_t sector_count = 0;
    WriteId write{};  // kWrite.
  };

  struct PossibleWrite {
    WriteId write{};
    // The request's number plus 1, or 0 for the initial content. All zeroes have the same `write`.
    uint64_t position = 0;
  };
  // In the order of submission.
  using PossibleWrites = boost::container::small_vector<PossibleWrite, 2>;

  struct SectorState {
    bool is_possible(WriteId write) const;

    // More than one after a write with an unknown outcome.
    PossibleWrites possible_writes = {PossibleWrite{}};
    // A client has seen a write to this sector succeed, so it must be on two disks.
    bool is_acknowledged = false;
  };
  // An absent sector was never written.
  using SectorMap = std::map<uint64_t, SectorState>;

  // A read by a standby. It overlaps the holder's unfinished requests, and precedes later ones.
  struct ConcurrentRead {
    uint64_t first_sector = 0;
    // Per sector: what it may have held at the read's submission, and every write submitted since.
    std::vector<PossibleWrites> possible_writes;
    uint64_t abandonment_count = 0;  // At the read's submission.
  };

  // The history updates the result for as long as the caller keeps it.
  std::shared_ptr<ConcurrentRead> begin_concurrent_read(uint64_t first_sector,
                                                        uint64_t sector_count);
  Result<> finish_concurrent_read(const ConcurrentRead& read, const Buffer& data);

  // These two return the number that the matching finish call takes.
  uint64_t begin_attach() { return ++attach_event_count_; }
  uint64_t begin_request(const Request& request);

  // It rises whenever an attach begins or succeeds.
  uint64_t get_attach_event_count() const { return attach_event_count_; }

  // For a successful attach. Fences every attachment that was finished before it began.
  void finish_attach(uint64_t attachment);
  // These three return the first violation among the requests that can now be checked. `data` is
  // what a read returned.
  Result<> finish_request(uint64_t number, Buffer data = {});
  Result<> finish_block_status(uint64_t number, std::vector<bool> is_zero_by_sector);
  Result<> fail_request(uint64_t number);
  // The client never sends this failed request again, unlike a guest's gateway. It therefore cannot
  // take effect after a ConcurrentRead that begins later.
  void abandon_request(uint64_t number) { abandonments_.emplace(number + 1, abandonments_.size()); }

  // Whether another attach was ever begun, which may have fenced a client.
  bool has_competing_attaches() const {
    return attach_event_count_ - attach_end_events_.size() > 1;
  }
  // Whether another attach can have taken effect after this successful one.
  bool may_be_fenced(uint64_t attachment) const {
    return attach_event_count_ > attachment + 1 ||
           attach_event_count_ > 2 * attach_end_events_.size();
  }
  uint64_t get_request_count() const { return checked_count_ + entries_.size(); }
  // The highest number of a write that has succeeded, plus 1.
  uint64_t get_acknowledged_write_end() const { return acknowledged_write_end_; }

  // A takeover is a client's first write. Returns the sector for it, which no workload writes.
  uint64_t begin_takeover();
  // A primary has executed a write of `sector`, at the latest when get_acknowledged_write_end()
  // was `write_end`. Its client may get the reply much later.
  void record_executed_write(uint64_t sector, uint64_t write_end);
  // Whether a write numbered `first_number` or higher had succeeded before the last execution of
  // the takeover of `sector`, or before now if none was recorded.
  bool has_write_before_takeover(uint64_t sector, uint64_t first_number) const {
    return takeover_write_ends_.at(sector).value_or(acknowledged_write_end_) > first_number;
  }

  // What each sector may hold now, with unfinished writes as possibilities.
  SectorMap get_sectors() const;

 private:
  enum class Outcome { kPending, kSucceeded, kFailed };
  struct Entry {
    Request request;
    uint64_t position = 0;  // See PossibleWrite.
    // The attachment was certainly fenced before the submission.
    bool is_fenced = false;
    Outcome outcome = Outcome::kPending;
    Buffer data;
    std::vector<bool> is_zero_by_sector;
    // Only for the end of a ConcurrentRead. Per sector: the position of the earliest write that
    // explains its result.
    std::vector<uint64_t> read_positions;
    uint64_t abandonment_count = 0;
  };

  Result<> set_outcome(uint64_t number, Outcome outcome);
  Result<> check_single_writer(const Entry& entry);
  Result<> apply_entry(const Entry& entry, SectorMap& sectors) const;
  static void apply_write(const Entry& entry, SectorMap& sectors);
  static Result<> apply_read(const Entry& entry, SectorMap& sectors);
  void apply_concurrent_read(const Entry& entry, SectorMap& sectors) const;
  static Result<> check_block_status(const Entry& entry, const SectorMap& sectors);

  // The result of the first `checked_count_` requests. `entries_` holds the rest.
  SectorMap sectors_;
  uint64_t checked_count_ = 0;
  uint64_t acknowledged_write_end_ = 0;
  uint64_t takeover_count_ = 0;
  std::map<uint64_t, std::optional<uint64_t>> takeover_write_ends_;  // By sector.
  std::deque<Entry> entries_;
  std::map<uint64_t, uint64_t> abandonments_;  // By position: the number of earlier ones.
  std::vector<std::weak_ptr<ConcurrentRead>> concurrent_reads_;

  // Beginnings and ends of attaches are numbered together. An attachment is named by its beginning.
  uint64_t attach_event_count_ = 0;
  std::map<uint64_t, uint64_t> attach_end_events_;
  uint64_t latest_attachment_ = 0;
  uint64_t current_writer_ = 0;
  std::set<uint64_t> former_writers_;
};

}  // namespace buddy
