#include "bench/load_generator.h"

#include <algorithm>

namespace buddy {
namespace {

// A faster probe shows that the volume was not stalled when it was sent.
constexpr Duration kMinSlowProbeLatency = 100ms;
// Lets the event loop handle completions while the generator catches up.
constexpr size_t kMaxEventsPerIteration = 256;
// A guest's page cache sends no request for a block that has a write in flight. Without that rule,
// the hottest block of a small volume gets more requests than it can serve one after another. This
// share of the requests ignores the rule, so that the ordering of overlaps is still verified.
constexpr double kConflictingFraction = 0.02;
constexpr size_t kMaxRedrawCount = 16;

Duration generate_duration(Duration limit, TrafficRandom& random) {
  return from_seconds(to_seconds(limit) * generate_fraction(random));
}

}  // namespace

LoadGenerator::LoadGenerator(BenchContext& context, const BenchOptions& options,
                             VerifiedVolumes& volumes, const std::vector<VolumeRate>& rates,
                             MonotonicTime start_time, std::function<void()> on_finished)
    : runtime_(context.runtime),
      result_(context.result),
      options_(options),
      start_time_(start_time),
      end_time_(start_time + options.duration),
      on_finished_(std::move(on_finished)),
      arrival_random_(options.traffic.seed +
                      (volumes.empty() ? 0 : std::hash<std::string>{}(volumes[0]->get_name()))),
      random_(runtime_.generate_random()),
      timer_(runtime_.create_timer([this] { handle_timer(); })) {
  result_.timeline.resize(
      divide_rounding_up(options.duration.count(), options.sample_interval.count()));
  const uint64_t working_set_sectors = options.traffic.working_set_bytes / kBenchSectorBytes;
  loads_.reserve(volumes.size());
  for (uint32_t index = 0; index < volumes.size(); ++index) {
    VerifiedVolume& volume = *volumes[index];
    uint64_t sector_count = volume.get_sector_count();
    if (working_set_sectors > 0) sector_count = std::min(sector_count, working_set_sectors);
    const bool is_affected =
        options.affected_volumes && options.affected_volumes->contains(volume.get_name());
    loads_.push_back({.volume = &volume,
                      .arrivals = ArrivalProcess(rates[index], arrival_random_),
                      .accesses = AccessGenerator(options.traffic, sector_count, random_),
                      .result = {.name = volume.get_name(), .is_affected = is_affected},
                      .last_write_time = start_time - options.probes.interval});
    volume.set_completion_handler(
        [this, index](const BenchRequest& request) { handle_completion(loads_[index], request); });
    schedule_first_events(index);
  }
  timer_->start(Duration::zero());
}

void LoadGenerator::schedule_first_events(uint32_t volume_index) {
  const Duration first_arrival =
      options_.queue_depth > 0 ? Duration::zero()
                               : loads_[volume_index].arrivals.generate_arrival(arrival_random_);
  schedule_event({.time = start_time_ + first_arrival, .volume_index = volume_index});
  const ProbeOptions& probes = options_.probes;
  if (probes.interval > 0s) {
    schedule_event({.time = start_time_ + generate_duration(probes.interval, random_),
                    .volume_index = volume_index,
                    .kind = EventKind::kIdleProbe});
  }
  if (generate_fraction(random_) >= probes.volume_fraction) return;
  loads_[volume_index].result.is_probed = true;
  for (size_t index = 0; index < probes.fault_times.size(); ++index) {
    const Duration delay = probes.delay + generate_duration(probes.spread, random_);
    schedule_event({.time = start_time_ + probes.fault_times[index] + delay,
                    .volume_index = volume_index,
                    .fault_index = static_cast<uint16_t>(index),
                    .kind = EventKind::kFaultProbe});
  }
}

void LoadGenerator::schedule_event(const Event& event) {
  if (event.time < end_time_) events_.push(event);
}

void LoadGenerator::handle_timer() {
  const MonotonicTime now = runtime_.get_time();
  if (is_draining_) return finish_load(now);
  for (size_t count = 0;
       count < kMaxEventsPerIteration && !events_.empty() && events_.top().time <= now; ++count) {
    const Event event = events_.top();
    events_.pop();
    handle_event(event, now);
  }
  if (events_.empty() && now >= end_time_) {
    is_draining_ = true;
    timer_->start(outstanding_count_ > 0 ? options_.completion_timeout : Duration::zero());
    return;
  }
  const MonotonicTime next_time = events_.empty() ? end_time_ : events_.top().time;
  timer_->start(std::max(next_time - runtime_.get_time(), Duration::zero()));
}

void LoadGenerator::handle_event(const Event& event, MonotonicTime now) {
  VolumeLoad& load = loads_[event.volume_index];
  Event next = event;
  switch (event.kind) {
    case EventKind::kArrival:
      if (options_.queue_depth > 0) {
        for (uint32_t count = 0; count < options_.queue_depth; ++count) submit_load(load, now);
        return;
      }
      result_.send_delays.record(now - event.time);
      submit_load(load, event.time);
      next.time = start_time_ + load.arrivals.generate_arrival(arrival_random_);
      return schedule_event(next);
    case EventKind::kIdleProbe:
      if (event.time >= load.last_write_time + options_.probes.interval) {
        submit_probe(load, event.time, std::nullopt);
      }
      next.time = load.last_write_time + options_.probes.interval;
      return schedule_event(next);
    case EventKind::kFaultProbe:
      return submit_probe(load, event.time,
                          start_time_ + options_.probes.fault_times[event.fault_index]);
  }
}

void LoadGenerator::submit_load(VolumeLoad& load, MonotonicTime intended_time) {
  const bool is_write = generate_fraction(random_) < options_.traffic.write_fraction;
  BenchRequest request{.kind = is_write ? RequestKind::kWrite : RequestKind::kRead,
                       .range = load.accesses.generate_range(random_),
                       .intended_time = intended_time,
                       .stall_origin = intended_time};
  if (options_.traffic.pattern == AccessPattern::kRealistic &&
      generate_fraction(random_) >= kConflictingFraction) {
    for (size_t count = 0; count < kMaxRedrawCount && load.volume->has_conflict(request); ++count) {
      request.range = load.accesses.generate_range(redraw_random_);
    }
  }
  submit_request(load, request);
}

void LoadGenerator::submit_probe(VolumeLoad& load, MonotonicTime intended_time,
                                 std::optional<MonotonicTime> fault_time) {
  submit_request(load, {.kind = RequestKind::kProbe,
                        .range = load.accesses.generate_probe_range(random_),
                        .intended_time = intended_time,
                        .stall_origin = fault_time.value_or(intended_time),
                        .is_fault_probe = fault_time.has_value()});
}

void LoadGenerator::submit_request(VolumeLoad& load, const BenchRequest& request) {
  if (!request.is_read()) load.last_write_time = request.intended_time;
  if (options_.queue_depth == 0 && load.volume->get_outstanding_count() >= kMaxVolumeBacklog) {
    ++result_.skipped_count;
    if (!load.overflow_time) load.overflow_time = request.intended_time;
    return;
  }
  const Duration offset = request.intended_time - start_time_;
  if (!request.is_read() && offset >= options_.changes_start && offset < options_.changes_end) {
    load.result.changed_bytes += load.volume->get_model().mark_changed(request.range);
  }
  ++outstanding_count_;
  load.volume->submit(request);
}

void LoadGenerator::handle_completion(VolumeLoad& load, const BenchRequest& request) {
  const MonotonicTime now = runtime_.get_time();
  --outstanding_count_;
  record_latency(load, request, now);
  // An overflow lasts until the volume has caught up, not just until one slot is free.
  if (load.volume->get_outstanding_count() <= kMaxVolumeBacklog / 2) finish_overflow(load, now);
  if (is_draining_) {
    timer_->start(outstanding_count_ > 0 ? options_.completion_timeout : Duration::zero());
  } else if (options_.queue_depth > 0 && request.kind != RequestKind::kProbe && now < end_time_) {
    submit_load(load, now);
  }
}

void LoadGenerator::record_latency(VolumeLoad& load, const BenchRequest& request,
                                   MonotonicTime now) {
  const Duration latency = now - request.intended_time;
  const MonotonicTime start_time =
      latency >= kMinSlowProbeLatency ? request.stall_origin : request.intended_time;
  load.result.longest_wait = std::max(load.result.longest_wait, now - start_time);
  record_stall(load, start_time, now);
  if (request.is_fault_probe) {
    load.result.resume_time = std::max(load.result.resume_time, now - request.stall_origin);
  }
  if (request.kind == RequestKind::kProbe) return;
  const uint64_t size_bytes = request.range.count * kBenchSectorBytes;
  result_.transferred_bytes += size_bytes;
  (request.is_read() ? result_.read_latencies : result_.write_latencies).record(latency);
  if (!request.is_read() && size_bytes <= kMaxSmallWriteBytes) {
    TimelineSample& sample = result_.timeline[get_sample_index(request.intended_time)];
    sample.write_latencies[load.result.is_affected ? 1 : 0].record(latency);
  }
}

void LoadGenerator::finish_overflow(VolumeLoad& load, MonotonicTime now) {
  if (!load.overflow_time) return;
  load.result.longest_full_backlog =
      std::max(load.result.longest_full_backlog, now - *load.overflow_time);
  record_stall(load, *load.overflow_time, now);
  load.overflow_time.reset();
}

void LoadGenerator::record_stall(VolumeLoad& load, MonotonicTime start, MonotonicTime end) {
  if (end - start > load.result.longest_stall) {
    load.result.longest_stall = end - start;
    load.result.stall_start = start - start_time_;
  }
  if (end - start < kLongStall) return;
  if (end - start >= kMinListedStall) {
    std::vector<StallInterval>& stalls = load.result.listed_stalls;
    StallInterval stall{start - start_time_, end - start_time_};
    for (; !stalls.empty() && stalls.back().end > stall.start; stalls.pop_back()) {
      stall.start = std::min(stall.start, stalls.back().start);
    }
    stalls.push_back(stall);
  }
  if (!options_.affected_volumes) load.result.is_affected = true;
  load.next_stalled_sample = std::max(load.next_stalled_sample, get_sample_index(start));
  for (; load.next_stalled_sample <= get_sample_index(end); ++load.next_stalled_sample) {
    ++result_.timeline[load.next_stalled_sample].stalled_volume_count;
  }
}

size_t LoadGenerator::get_sample_index(MonotonicTime time) const {
  return std::min<size_t>((time - start_time_) / options_.sample_interval,
                          result_.timeline.size() - 1);
}

void LoadGenerator::finish_load(MonotonicTime now) {
  for (VolumeLoad& load : loads_) {
    for (const BenchRequest& request : load.volume->abandon_requests()) {
      record_latency(load, request, now);
    }
    finish_overflow(load, now);
    result_.volumes.push_back(std::move(load.result));
  }
  on_finished_();
}

}  // namespace buddy
