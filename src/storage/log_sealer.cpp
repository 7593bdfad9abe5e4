#include "storage/log_sealer.h"

namespace buddy::storage {
namespace {

// From a batch, or from the previous seal, to the next seal. It bounds the rate of seals.
constexpr Duration kSealDelay = 20ms;

}  // namespace

LogSealer::LogSealer(Runtime& runtime, Device& device, const Superblock& superblock,
                     std::function<void()> on_sealed)
    : device_(device),
      log_secret_(superblock.log_secret),
      on_sealed_(std::move(on_sealed)),
      seal_{.session = superblock.session},
      timer_(runtime.create_timer([this] { tasks_.adopt(write_seal()); })) {}

Task<bool> LogSealer::write_intent(Buffer header) {
  const Location location = kIntentLocations[intent_count_++ % kIntentLocations.size()];
  co_return co_await device_.write_if_space(location, header.span());
}

void LogSealer::cancel_scheduled_seal() {
  if (!timer_->is_started()) return;
  timer_->stop();
  is_scheduled_ = false;
}

void LogSealer::schedule_seal(uint64_t durable_batch_end) {
  seal_.durable_batch_end = durable_batch_end;
  if (!std::exchange(is_scheduled_, true)) timer_->start(kSealDelay);
}

Task<> LogSealer::write_seal() {
  const uint64_t batch_end = seal_.durable_batch_end;
  const std::vector<Buffer> buffers(1, encode_log_seal(seal_, log_secret_));
  co_await device_.write(kSealLocation, buffers, /*is_durable=*/true);
  sealed_batch_end_ = batch_end;
  is_scheduled_ = false;
  if (seal_.durable_batch_end > batch_end) schedule_seal(seal_.durable_batch_end);
  on_sealed_();
}

}  // namespace buddy::storage
