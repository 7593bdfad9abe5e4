#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "bench/bench_result.h"
#include "bench/history/history.h"
#include "bench/volume_model.h"
#include "client/client.h"
#include "runtime/runtime.h"

namespace buddy {

// What the volumes of one thread share.
struct BenchContext {
  Runtime& runtime;
  BenchResult& result;
  // Distinguishes this run's data from earlier data. Neither 0 nor UINT32_MAX.
  uint32_t run_id = 1;
  // Every sector holds bench data.
  bool is_prefilled = false;
  // Optional. The times in the records are the runtime's plus unix_time_offset.
  std::function<void(const HistoryRecord&)> record_history;
  Duration unix_time_offset{};
  bool is_load_running = false;
};

enum class RequestKind { kRead, kWrite, kProbe, kPrefill, kFinalRead };

struct BenchRequest {
  RequestKind kind = RequestKind::kRead;
  SectorRange range;
  // When it should have been sent.
  MonotonicTime intended_time;
  // Where its wait starts if it is slow: intended_time, or the fault time for an aimed probe.
  MonotonicTime stall_origin;
  bool is_fault_probe = false;

  bool is_read() const { return kind == RequestKind::kRead || kind == RequestKind::kFinalRead; }
};

// Sends self-describing data to a volume, checks every sector that it reads, and reports failures
// to the context's result.
class VerifiedVolume {
 public:
  using CompletionHandler = std::function<void(const BenchRequest&)>;

  VerifiedVolume(BenchContext& context, std::string name, std::shared_ptr<AttachedVolume> volume);

  const std::string& get_name() const { return name_; }
  uint64_t get_sector_count() const { return sector_count_; }
  size_t get_outstanding_count() const { return outstanding_.size(); }
  VolumeModel& get_model() { return model_; }

  // Runs for each later completion, successful or not.
  void set_completion_handler(CompletionHandler handler) { on_completed_ = std::move(handler); }
  void submit(const BenchRequest& request);
  // Whether `request` would have to wait for an outstanding one that it overlaps.
  bool has_conflict(const BenchRequest& request) const;
  // Cancels and returns the outstanding requests. If there were any, the volume is closed.
  std::vector<BenchRequest> abandon_requests();
  bool is_closed() const { return volume_ == nullptr; }
  void detach(AttachedVolume::Callback<void> callback) { volume_->detach(std::move(callback)); }

 private:
  struct Outstanding {
    BenchRequest request;
    MonotonicTime submission_time;
    uint32_t write_number = 0;
    // The model's numbers before this request.
    VolumeModel::WriteNumbers numbers;
  };
  using Handle = std::list<Outstanding>::iterator;

  void send_read(Handle handle);
  void send_write(Handle handle);
  void verify_read(const Outstanding& read, const Buffer& data);
  bool is_acceptable(uint64_t sector, uint32_t expected_number, Stamp stamp) const;
  void report_error(const BenchRequest& request, const Error& error);
  void record_write_outcome(const Outstanding& write, HistoryKind kind);
  void record_history(const Outstanding& operation, HistoryKind kind, SectorRange range,
                      Stamp stamp);
  void complete_request(Handle handle);

  BenchContext& context_;
  std::string name_;
  VolumeId id_;
  uint64_t sector_count_;
  VolumeModel model_;
  CompletionHandler on_completed_;
  std::list<Outstanding> outstanding_;
  std::shared_ptr<AttachedVolume> volume_;
};

}  // namespace buddy
