#include "simulator/cluster/standby_phase.h"

namespace buddy {
namespace {

constexpr Duration kMaxStepDelay = 600ms;

}  // namespace

StandbyPhase::StandbyPhase(Runtime& runtime, Observations& observations, VolumeId volume,
                           std::shared_ptr<AttachedVolume> handle, Takeover takeover,
                           uint64_t takeover_sector,
                           Client::Callback<std::shared_ptr<AttachedVolume>> on_finished)
    : runtime_(runtime),
      observations_(observations),
      volume_(volume),
      handle_(std::move(handle)),
      takeover_(takeover),
      takeover_sector_(takeover_sector),
      on_finished_(std::move(on_finished)),
      timer_(runtime.create_timer([this] { take_next_step(); })) {
  timer_->start(0s);
}

void StandbyPhase::take_next_step() {
  if (runtime_.generate_random() % 3 != 0) return read_block();
  if (takeover_ == Takeover::kNever) {
    return handle_->detach([this](const Result<>&) {
      finish_phase(make_error(ErrorCode::kCancelled, "the reader has finished"));
    });
  }
  if (takeover_ == Takeover::kMostly && runtime_.generate_random() % 4 == 0) {
    return finish_phase(make_error(ErrorCode::kCancelled, "the migration has failed"));
  }
  ++observations_.counters["client.takeover"];
  handle_->write_zeroes(takeover_sector_ * kSectorBytes, kSectorBytes,
                        [this](const Result<>& result) { finish_phase(result); });
}

void StandbyPhase::read_block() {
  const auto read = observations_.histories[volume_].begin_concurrent_read(0, kSectorsPerBlock);
  handle_->read(0, kBlockBytes, [this, read](const Result<Buffer>& data) {
    if (!data) return finish_phase(tl::unexpected(data.error()));
    ++observations_.counters["client.standby_read"];
    observations_.record_result(
        observations_.histories[volume_].finish_concurrent_read(*read, *data));
    timer_->start(add_jitter(runtime_, kMaxStepDelay));
  });
}

void StandbyPhase::finish_phase(const Result<>& result) {
  std::exchange(on_finished_, nullptr)(result.map([&] { return handle_; }));
}

}  // namespace buddy
