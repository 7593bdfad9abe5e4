#include "server/test_load.h"

#include <utility>

namespace buddy {
namespace {

// Each tick also pings one link.
constexpr Duration kTickInterval = 5ms;
constexpr Duration kMaxTickLength = 4 * kTickInterval;
constexpr uint64_t kCreditPerWrite = 1s / 1us;

}  // namespace

TestLoad::TestLoad(Runtime& runtime, Store& store, LinkTable& links)
    : runtime_(runtime),
      store_(store),
      links_(links),
      timer_(runtime.create_timer([this] { handle_timer(); })) {}

void TestLoad::apply_settings(const proto::ServerSettings& settings) {
  writes_per_second_ = settings.test_writes_per_second();
  is_link_test_enabled_ = settings.is_link_test_enabled();
  if (writes_per_second_ == 0 && !is_link_test_enabled_) return timer_->stop();
  if (!timer_->is_started()) timer_->start(kTickInterval);
}

void TestLoad::handle_timer() {
  timer_->start(kTickInterval);
  const MonotonicTime previous_time = std::exchange(tick_time_, runtime_.get_time());
  if (!is_disk_paused_) load_disk(std::min(tick_time_ - previous_time, kMaxTickLength));
  if (is_link_test_enabled_) last_pinged_peer_ = links_.send_test_ping(last_pinged_peer_);
}

void TestLoad::load_disk(Duration interval) {
  const OperationTimes& writes = store_.get_device_times().durable_writes;
  const uint64_t previous_count =
      std::exchange(ordinary_write_count_, writes.count - writes.test_count);
  write_credit_ = subtract_saturating(write_credit_ + writes_per_second_ * (interval / 1us),
                                      (ordinary_write_count_ - previous_count) * kCreditPerWrite);
  for (; write_credit_ >= kCreditPerWrite; write_credit_ -= kCreditPerWrite)
    store_.start_test_operation();
}

}  // namespace buddy
