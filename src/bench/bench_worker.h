#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "bench/foreign_data_check.h"
#include "bench/load_generator.h"
#include "bench/volume_sweep.h"
#include "client/client.h"

namespace buddy {

// One thread's share of a bench: attach, prefill, load, final verification and detach.
class BenchWorker {
 public:
  using Callback = std::function<void(Result<>)>;
  using AttachCallback = Client::Callback<std::shared_ptr<AttachedVolume>>;
  using AttachFunction = std::function<void(const std::string& name, AttachCallback)>;

  // `rates` is parallel to `names`. The referenced arguments must outlive it.
  BenchWorker(BenchContext& context, AttachFunction attach_volume, const BenchOptions& options,
              std::vector<std::string> names, std::vector<VolumeRate> rates);

  // Attaches, checks for foreign data and prefills. After a failure the worker can only be
  // destroyed.
  void prepare_volumes(Callback on_prepared);
  // Runs the remaining phases. Their outcome is in the context's result.
  void run_load(MonotonicTime start_time, std::function<void()> on_finished);

 private:
  void attach_volumes();
  void handle_attachment(size_t index, Result<std::shared_ptr<AttachedVolume>> volume);
  void handle_check(size_t index, const Result<>& result);
  void prefill_volumes();
  void verify_volumes();
  void detach_volumes();
  void complete_preparation(Result<> outcome);

  BenchContext& context_;
  AttachFunction attach_volume_;
  const BenchOptions& options_;
  std::vector<std::string> names_;
  std::vector<VolumeRate> rates_;
  Callback on_prepared_;
  std::function<void()> on_finished_;
  VerifiedVolumes volumes_;
  std::map<size_t, ForeignDataCheck> checks_;  // By volume index.
  // Of the attach or detach phase.
  size_t started_count_ = 0;
  size_t completed_count_ = 0;
  std::unique_ptr<VolumeSweep> sweep_;
  std::unique_ptr<LoadGenerator> generator_;
  std::unique_ptr<Timer> phase_timer_;
};

}  // namespace buddy
