#include "frontend/commands/guest_statistics.h"

#include "frontend/exports/connection_group.h"
#include "rpc/admin.pb.h"

namespace buddy {
namespace {

// Longer than the usual intervals of scrapes.
constexpr Duration kUnusedEntryLifetime = 5min;

bool is_connected(const std::shared_ptr<GuestStatistics>& statistics) {
  return statistics.use_count() > 1;
}

}  // namespace

void GuestStatistics::record_request(MonotonicTime now, const BlockRequest& request,
                                     Duration latency, Duration throttled_time) {
  if (request.operation != BlockOperation::kRead && !request.is_modification()) return;
  const int64_t number = now.time_since_epoch() / 1s;
  Second& second = seconds_[static_cast<size_t>(number) % seconds_.size()];
  if (second.number != number) second = {.number = number};
  second.max_latency = std::max(second.max_latency, latency);
  for (Totals* totals : {&totals_, &second.totals}) {
    Direction& direction = request.is_modification() ? totals->write : totals->read;
    ++direction.request_count;
    direction.transfer_bytes += request.get_transfer_bytes();
    direction.latency += latency;
    totals->throttled_time += throttled_time;
  }
  for (size_t index = 0; index < kSlowThresholds.size(); ++index) {
    if (latency > kSlowThresholds[index]) ++slow_counts_[index];
  }
  last_use_time_ = now;
}

std::shared_ptr<GuestStatistics> GuestStatisticsTable::get_statistics(
    const ConnectionGroup& group) {
  erase_expired_entries();
  const bool has_token = group.attachment && group.name.has_token();
  std::shared_ptr<GuestStatistics>& statistics =
      entries_[{group.name.path, has_token ? group.attachment->name() : ""}];
  if (statistics == nullptr) statistics = std::make_shared<GuestStatistics>();
  statistics->last_use_time_ = runtime_.get_time();
  return statistics;
}

void GuestStatisticsTable::list_guests(const std::string& volume_name,
                                       proto::GuestList& list) const {
  const Duration now = runtime_.get_time().time_since_epoch();
  for (const auto& [key, statistics] : entries_) {
    if (!is_connected(statistics) || get_volume_name(key.path) != volume_name) continue;
    const int64_t first_number = now / 1s + 1 - std::ssize(statistics->seconds_);
    GuestStatistics::Totals totals;
    Duration max_latency{};
    for (const GuestStatistics::Second& second : statistics->seconds_) {
      if (second.number < first_number) continue;
      for (const auto member : {&GuestStatistics::Totals::read, &GuestStatistics::Totals::write}) {
        (totals.*member).request_count += (second.totals.*member).request_count;
        (totals.*member).transfer_bytes += (second.totals.*member).transfer_bytes;
        (totals.*member).latency += (second.totals.*member).latency;
      }
      totals.throttled_time += second.totals.throttled_time;
      max_latency = std::max(max_latency, second.max_latency);
    }
    const auto get_rate = [seconds = to_seconds(now - first_number * 1s)](uint64_t amount) {
      return static_cast<double>(amount) / seconds;
    };
    const auto get_mean = [](Duration sum, uint64_t count) {
      return to_seconds(sum) / static_cast<double>(count);
    };
    const auto& [read, write, throttled_time] = totals;
    proto::GuestTraffic& guest = *list.add_guests();
    guest.set_export_name(key.path);
    guest.set_attachment(key.attachment_name);
    proto::VolumeTraffic& traffic = *guest.mutable_traffic();
    traffic.set_reads_per_second(get_rate(read.request_count));
    traffic.set_writes_per_second(get_rate(write.request_count));
    traffic.set_read_bytes_per_second(static_cast<uint64_t>(get_rate(read.transfer_bytes)));
    traffic.set_written_bytes_per_second(static_cast<uint64_t>(get_rate(write.transfer_bytes)));
    if (read.request_count > 0)
      traffic.set_mean_read_seconds(get_mean(read.latency, read.request_count));
    if (write.request_count > 0)
      traffic.set_mean_write_seconds(get_mean(write.latency, write.request_count));
    if (const uint64_t count = read.request_count + write.request_count; count > 0) {
      traffic.set_max_latency_seconds(to_seconds(max_latency));
      guest.set_mean_throttled_seconds(get_mean(throttled_time, count));
    }
  }
}

void GuestStatisticsTable::collect_metrics(MetricList& metrics) {
  erase_expired_entries();
  for (const auto& [key, statistics] : entries_) {
    const MetricLabels labels{{"volume", key.path}, {"attachment", key.attachment_name}};
    const auto add_label = [&](std::string name, std::string value) {
      MetricLabels extended = labels;
      extended.emplace_back(std::move(name), std::move(value));
      return extended;
    };
    const auto& [read, write, throttled_time] = statistics->totals_;
    for (const auto& [name, direction] : {std::pair("read", read), {"write", write}}) {
      const MetricLabels operation = add_label("operation", name);
      add_metric(metrics, "buddy_guest_requests_total",
                 "Finished requests. A trim counts as a write.", direction.request_count,
                 operation);
      add_metric(metrics, "buddy_guest_bytes_total", "Their data.", direction.transfer_bytes,
                 operation);
      add_metric(metrics, "buddy_guest_latency_seconds_total",
                 "The sum of their times from arrival to reply.", to_seconds(direction.latency),
                 operation);
    }
    add_metric(metrics, "buddy_guest_throttled_seconds_total",
               "The part of the latencies that the volume's limits have caused.",
               to_seconds(throttled_time), labels);
    for (size_t index = 0; index < GuestStatistics::kSlowThresholds.size(); ++index) {
      const double seconds = to_seconds(GuestStatistics::kSlowThresholds[index]);
      add_metric(metrics, "buddy_guest_slow_requests_total",
                 "Requests that have taken longer than over_seconds.",
                 statistics->slow_counts_[index],
                 add_label("over_seconds", fmt::to_string(seconds)));
    }
  }
}

void GuestStatisticsTable::erase_expired_entries() {
  const MonotonicTime now = runtime_.get_time();
  std::erase_if(entries_, [now](const auto& entry) {
    return !is_connected(entry.second) && now - entry.second->last_use_time_ > kUnusedEntryLifetime;
  });
}

}  // namespace buddy
