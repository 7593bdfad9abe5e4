#include "simulator/world/simulated_host.h"

#include <algorithm>
#include <charconv>
#include <utility>

namespace buddy {
namespace {

constexpr int64_t kMillion = 1'000'000;
// Longer delays are shortened to this, so that Duration::max() cannot overflow a deadline.
constexpr Duration kMaxTimerDelay = 24h * 365 * 10;

// Returns duration * numerator / denominator, rounded down, without overflow.
Duration scale_duration(Duration duration, int64_t numerator, int64_t denominator) {
  return duration / denominator * numerator + duration % denominator * numerator / denominator;
}

}  // namespace

CellId SimulatedHost::parse_cell(const std::string& name) {
  constexpr std::string_view kPrefix = "cell-";
  uint32_t number = 0;
  if (name.starts_with(kPrefix))
    std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), number);
  return CellId{number};
}

class SimulatedHost::HostTimer final : public Timer {
 public:
  HostTimer(SimulatedHost& host, std::function<void()> callback)
      : host_(host), event_(host.queue_, &host.group_, [this, callback = std::move(callback)] {
          // Rounding or a change of drift can make the event early by this host's clock.
          const Duration remaining = deadline_ - host_.get_time();
          if (remaining > 0s) {
            event_.start(remaining);
          } else {
            callback();
          }
        }) {}

  void start(Duration delay) override {
    delay = std::clamp(delay, Duration::zero(), kMaxTimerDelay);
    deadline_ = host_.get_time() + delay;
    const int64_t drift = host_.drift_parts_per_million_;
    event_.start(drift == 0 || delay == 0s
                     ? delay
                     : scale_duration(delay, kMillion, kMillion + drift) + 2ns);
  }
  void stop() override { event_.stop(); }
  bool is_started() const override { return event_.is_started(); }

 private:
  SimulatedHost& host_;
  MonotonicTime deadline_;
  EventQueue::Event event_;
};

SimulatedHost::SimulatedHost(EventQueue& queue, SimulatedNetwork& network, std::string name)
    : queue_(queue),
      network_(network),
      name_(std::move(name)),
      index_(network.add_host(*this)),
      disk_(queue, group_),
      reference_clock_(queue.get_random().generate_between(1s, 1000h)),
      reference_time_(queue.get_time()) {}

void SimulatedHost::lose_power() {
  is_powered_ = false;
  disk_.lose_power();
  network_.drop_connections(*this);
}

void SimulatedHost::freeze() {
  pause();
  update_clock_reference();
  is_clock_frozen_ = true;
}

void SimulatedHost::resume() {
  if (is_clock_frozen_) update_clock_reference();
  is_clock_frozen_ = false;
  queue_.resume_group(group_);
}

void SimulatedHost::set_clock_drift(int64_t parts_per_million) {
  update_clock_reference();
  drift_parts_per_million_ = parts_per_million;
}

void SimulatedHost::update_clock_reference() {
  reference_clock_ = get_time();
  reference_time_ = queue_.get_time();
}

MonotonicTime SimulatedHost::get_time() {
  if (is_clock_frozen_) return reference_clock_;
  return reference_clock_ + scale_duration(queue_.get_time() - reference_time_,
                                           kMillion + drift_parts_per_million_, kMillion);
}

void SimulatedHost::generate_secret(std::span<std::byte> destination) {
  for (std::byte& byte : destination) byte = static_cast<std::byte>(generate_random());
}

std::unique_ptr<Timer> SimulatedHost::create_timer(std::function<void()> callback) {
  return std::make_unique<HostTimer>(*this, std::move(callback));
}

Result<std::unique_ptr<Listener>> SimulatedHost::listen(const std::string& address,
                                                        AcceptHandler on_accept) {
  return network_.listen(*this, address, std::move(on_accept));
}

std::unique_ptr<Stream> SimulatedHost::connect(const std::string& address) {
  return network_.connect(*this, address);
}

void SimulatedHost::set_process_state(const ProcessId& process, ProcessState state) {
  process_states_[process] = state;
  if (state != ProcessState::kEnded) return;
  while (const auto entry = exit_timers_.extract(process)) {
    if (const auto timer = entry.mapped().lock()) timer->start(0s);
  }
}

ProcessState SimulatedHost::get_process_state(const ProcessId& process) {
  const auto entry = process_states_.find(process);
  return entry == process_states_.end() ? ProcessState::kUnknown : entry->second;
}

std::unique_ptr<ProcessWatch> SimulatedHost::watch_process(const ProcessId& process,
                                                           const std::function<void()>& on_exit) {
  struct TimerWatch final : ProcessWatch {
    std::shared_ptr<Timer> timer;
  };
  auto watch = std::make_unique<TimerWatch>();
  watch->timer = create_timer(on_exit);
  if (get_process_state(process) == ProcessState::kEnded) watch->timer->start(0s);
  exit_timers_.emplace(process, watch->timer);
  return watch;
}

Result<std::unique_ptr<File>> SimulatedHost::open_file(const std::string& path) {
  return disk_.open_file(path);
}

Result<> SimulatedHost::rename_file(const std::string& old_path, const std::string& new_path) {
  return disk_.rename_file(old_path, new_path);
}

}  // namespace buddy
