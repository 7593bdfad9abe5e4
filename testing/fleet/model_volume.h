#pragma once

#include <optional>

#include <boost/container/small_vector.hpp>

#include "common/sequence_ranges.h"
#include "fleet/load_model.h"
#include "replication/reconfiguration/grant_requester.h"

namespace buddy::fleet {

// The disk of the server with index i has the identity i + 1.
constexpr uint32_t get_server_index(DiskId disk) {
  return static_cast<uint32_t>(to_integer(disk) - 1);
}

struct ModelCopy {
  DiskId disk{};
  uint64_t promise = 0;
  bool has_base_data = false;
  // The writes that it has received as a member.
  double write_count = 0;
  // The progress of the latest fill, and the bytes of all fills.
  SequenceRange fill_range;
  double fill_range_bytes = 0;
  double filled_bytes = 0;
  uint64_t reported_bytes = 0;
};

struct ModelProposal {
  DiskId proposer{};
  uint64_t attempt = 0;
  uint64_t epoch = 0;
  bool is_committing = false;
  // Of the last commit request.
  uint64_t sent_session = 0;
  Duration repeat_time{};
};

// One volume, as all of its servers together know it. It is prefilled, and its guest is outside
// every cut.
struct ModelVolume {
  ModelCopy* find_copy(DiskId disk);
  // The distinct blocks that `write_count` consecutive writes change.
  double count_changed_bytes(double write_count) const;
  uint64_t get_stored_bytes(const ModelCopy& copy) const;
  // The blocks whose latest write is in `range`.
  double count_range_bytes(SequenceRange range) const;
  // Counts the writes since the previous call.
  void advance_log(Duration now);

  VolumeId id{};
  uint64_t size_bytes = 0;
  double working_set_blocks = 0;
  double writes_per_second = 0;
  double last_sequence = 0;
  Duration log_time{};
  boost::container::small_vector<ModelCopy, 3> copies;

  // The committed configuration.
  uint64_t epoch = 0;
  DiskId primary{};
  DiskId buddy{};
  bool is_primary_complete = false;
  bool is_buddy_complete = false;
  // Both members still run that epoch.
  bool is_paired = false;
  std::optional<ModelProposal> proposal;
  // The member that reports a fault, if any, and when it is due to report again.
  DiskId reporter{};
  std::unique_ptr<GrantRequester> requester;
  MonotonicTime retry_time{};
  DiskId directed_member{};
  Duration directive_end_time{};

  // Of the newest route at its gateway.
  uint64_t route_epoch = UINT64_MAX;
  // Null unless it is serving.
  PairLoad* load = nullptr;
  VolumeGroup group = kUnaffected;
  bool is_exposed = false;
  bool is_outside_bound = false;
  // When the current stall began, and up to when it has been counted as latency.
  Duration stall_start_time{};
  Duration stall_counted_time{};
  // When the first request of the current stall arrives. longest_stall counts from then.
  Duration request_time{};
  Duration longest_stall{};
  // last_sequence when a member failed, while that member is absent.
  std::optional<double> failure_sequence;
};

}  // namespace buddy::fleet
