#include "storage/log_sealer.h"

namespace buddy::storage {
namespace {

// From a batch, or from the previous seal, to the next seal. It bounds the rate of seals.
constexpr Duration kSealDelay = 20ms;

}  // namespace

LogSealer::LogSealer(Runtime& runtime, Device& device, const Superblock& superblock)
    : device_(device),
      log_secret_(superblock.log_secret),
      seal_{.session = superblock.session},
      timer_(runtime.create_timer([this] { tasks_.adopt(write_seal()); })) {}

Task<> LogSealer::write_intent(Buffer header) {
  if (timer_->is_started()) {
    timer_->stop();
    is_scheduled_ = false;
  }
  const Location location = kIntentLocations[intent_count_++ % kIntentLocations.size()];
  co_await device_.write_if_space(location, header.span());
}

void LogSealer::schedule_seal(uint64_t durable_batch_end) {
  seal_.durable_batch_end = durable_batch_end;
  if (!std::exchange(is_scheduled_, true)) timer_->start(kSealDelay);
}

Task<> LogSealer::write_seal() {
  const uint64_t sealed_batch_end = seal_.durable_batch_end;
  const Buffer block = encode_log_seal(seal_, log_secret_);
  co_await device_.write_if_space(kSealLocation, block.span());
  is_scheduled_ = false;
  if (seal_.durable_batch_end > sealed_batch_end) schedule_seal(seal_.durable_batch_end);
}

}  // namespace buddy::storage
