#include "bench/bench_worker.h"

#include <utility>

namespace buddy {
namespace {

constexpr size_t kMaxConcurrentAttachments = 256;
// Detaching only spares the next client a wait, so it gets little time.
constexpr Duration kDetachTimeout = 3s;

bool may_write(const BenchOptions& options) {
  const bool has_probes = options.probes.interval > 0s || !options.probes.fault_times.empty();
  return options.should_prefill ||
         (options.duration > 0s && (options.traffic.write_fraction > 0 || has_probes));
}

std::vector<SectorRange> select_whole_volume(VerifiedVolume& volume) {
  return {{0, volume.get_sector_count()}};
}

}  // namespace

BenchWorker::BenchWorker(BenchContext& context, AttachFunction attach_volume,
                         const BenchOptions& options, std::vector<std::string> names,
                         std::vector<VolumeRate> rates)
    : context_(context),
      attach_volume_(std::move(attach_volume)),
      options_(options),
      names_(std::move(names)),
      rates_(std::move(rates)),
      volumes_(names_.size()) {}

void BenchWorker::prepare_volumes(Callback on_prepared) {
  on_prepared_ = std::move(on_prepared);
  phase_timer_ = context_.runtime.create_timer([this] {
    complete_preparation(make_error(
        ErrorCode::kTimeout, "attached {} of {} volumes, then none for {} s; is the cluster up?",
        completed_count_, names_.size(), to_seconds(options_.completion_timeout)));
  });
  attach_volumes();
}

void BenchWorker::attach_volumes() {
  if (completed_count_ == names_.size()) return prefill_volumes();
  phase_timer_->start(options_.completion_timeout);
  while (started_count_ < names_.size() &&
         started_count_ - completed_count_ < kMaxConcurrentAttachments) {
    const size_t index = started_count_++;
    attach_volume_(names_[index], [this, index](Result<std::shared_ptr<AttachedVolume>> volume) {
      handle_attachment(index, std::move(volume));
    });
  }
}

void BenchWorker::handle_attachment(size_t index, Result<std::shared_ptr<AttachedVolume>> volume) {
  if (!on_prepared_) return;
  if (!volume) {
    return complete_preparation(make_error(volume.error().code, "cannot attach {}: {}",
                                           names_[index], volume.error().message));
  }
  volumes_[index] = std::make_unique<VerifiedVolume>(context_, names_[index], *volume);
  if (options_.is_forced || !may_write(options_)) return handle_check(index, {});
  checks_.try_emplace(
      index, std::move(*volume),
      [this] {
        if (on_prepared_) phase_timer_->start(options_.completion_timeout);
      },
      [this, index](const Result<>& result) { handle_check(index, result); });
}

void BenchWorker::handle_check(size_t index, const Result<>& result) {
  checks_.erase(index);
  if (!on_prepared_) return;
  if (!result) {
    return complete_preparation(make_error(result.error().code, "cannot use {}: {}", names_[index],
                                           result.error().message));
  }
  ++completed_count_;
  attach_volumes();
}

void BenchWorker::prefill_volumes() {
  phase_timer_->stop();
  if (!options_.should_prefill) return complete_preparation({});
  sweep_ = std::make_unique<VolumeSweep>(
      context_.runtime, volumes_, RequestKind::kPrefill, select_whole_volume,
      options_.completion_timeout, [this] {
        const BenchResult& result = context_.result;
        if (result.is_correct()) return complete_preparation({});
        complete_preparation(make_error(
            ErrorCode::kUnavailable, "prefill failed: {}",
            result.client_errors.count > 0 ? result.client_errors.examples.front()
                                           : fmt::format("no write completed for {} s",
                                                         to_seconds(options_.completion_timeout))));
      });
}

void BenchWorker::complete_preparation(Result<> outcome) {
  phase_timer_->stop();
  std::exchange(on_prepared_, nullptr)(std::move(outcome));
}

void BenchWorker::run_load(MonotonicTime start_time, std::function<void()> on_finished) {
  on_finished_ = std::move(on_finished);
  context_.is_load_running = true;
  generator_ = std::make_unique<LoadGenerator>(context_, options_, volumes_, rates_, start_time,
                                               [this] { verify_volumes(); });
}

void BenchWorker::verify_volumes() {
  context_.is_load_running = false;
  const auto select_ranges = [this](VerifiedVolume& volume) -> std::vector<SectorRange> {
    if (options_.verify_scope == VerifyScope::kNone) return {};
    if (options_.verify_scope == VerifyScope::kAll) return select_whole_volume(volume);
    return volume.get_model().get_written_ranges();
  };
  sweep_ = std::make_unique<VolumeSweep>(context_.runtime, volumes_, RequestKind::kFinalRead,
                                         select_ranges, options_.completion_timeout, [this] {
                                           started_count_ = completed_count_ = 0;
                                           phase_timer_ =
                                               context_.runtime.create_timer(on_finished_);
                                           detach_volumes();
                                         });
}

void BenchWorker::detach_volumes() {
  while (started_count_ < volumes_.size() &&
         started_count_ - completed_count_ < kMaxConcurrentAttachments) {
    VerifiedVolume& volume = *volumes_[started_count_++];
    if (volume.is_closed()) {
      ++completed_count_;
      continue;
    }
    volume.detach([this](const Result<>&) {
      ++completed_count_;
      detach_volumes();
    });
  }
  phase_timer_->start(completed_count_ < volumes_.size() ? kDetachTimeout : Duration::zero());
}

}  // namespace buddy
