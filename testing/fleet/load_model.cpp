#include "fleet/load_model.h"

#include <algorithm>

#include "rpc/fill_cost.h"

namespace buddy::fleet {
namespace {

// The mean delay of a write on an idle system.
constexpr double kIdleDelaySeconds = 0.0003;
// A small durable write occupies a disk for as long as this many sequential bytes.
constexpr double kDiskBytesPerWrite = 20 * kKiB;
constexpr double kNetworkBytesPerWrite = kBlockBytes + 200;
constexpr double kFillFrameBytes = 256 * kKiB;
// With latency feedback, as `buddy simulate-heal` finds on a link or disk with little foreground
// use.
constexpr double kFeedbackFrameBytes = 64 * kKiB;
constexpr double kFeedbackSpareShare = 0.7;
constexpr double kMaxUtilization = 0.98;

}  // namespace

void LoadModel::add_server(const std::string& name, const std::string& rack,
                           const std::string& zone) {
  locations_.push_back(links_.add_server(name, rack, zone));
  const std::array capacities = {scenario_.disk_bytes_per_second, scenario_.rack_bytes_per_second,
                                 scenario_.zone_bytes_per_second};
  while (resources_.size() < links_.get_link_count()) {
    const LinkScope scope = links_.get_scope(resources_.size());
    resources_.push_back({.capacity = static_cast<double>(capacities[static_cast<size_t>(scope)])});
  }
}

LinkPath LoadModel::get_path(uint32_t source_index, uint32_t target_index) const {
  return BudgetLinks::get_path(locations_[source_index], locations_[target_index]);
}

PairLoad& LoadModel::get_pair(uint32_t primary_index, uint32_t buddy_index) {
  PairLoad*& pair = pairs_by_servers_[{primary_index, buddy_index}];
  if (pair == nullptr) {
    pair = &pairs_.emplace_back(
        PairLoad{primary_index, buddy_index, get_path(primary_index, buddy_index)});
  }
  return *pair;
}

void LoadModel::offer_fill(const LinkPath& path, double bytes_per_second) {
  const auto disk_rate = static_cast<double>(scenario_.disk_bytes_per_second);
  if (bytes_per_second > 0)
    offered_fills_.emplace_back(path, std::min(bytes_per_second, disk_rate));
}

void LoadModel::update() {
  for (Resource& resource : resources_) resource = {.capacity = resource.capacity};
  compute_throughput();
  compute_delays();
  offered_fills_.clear();
}

double LoadModel::get_fill_rate(const LinkPath& path, double bytes_per_second) const {
  return std::min(bytes_per_second, static_cast<double>(scenario_.disk_bytes_per_second)) *
         resources_[find_bottleneck(path)].fill_share;
}

double LoadModel::change_fill_rate(const LinkPath& path, double current_rate,
                                   double requested_rate) {
  if (requested_rate == current_rate) return current_rate;
  double rate = requested_rate;
  for (const uint32_t link : path) {
    const Resource& resource = resources_[get_resource_index(link)];
    const double unused_rate = get_fill_capacity(resource) - resource.fill_rate;
    rate = std::min(rate, current_rate + std::max(0.0, unused_rate));
  }
  for (const uint32_t link : path)
    resources_[get_resource_index(link)].fill_rate += rate - current_rate;
  return rate;
}

uint32_t LoadModel::find_bottleneck(const LinkPath& path) const {
  return get_resource_index(std::ranges::min(
      path, {}, [&](uint32_t link) { return resources_[get_resource_index(link)].fill_share; }));
}

double LoadModel::get_fill_capacity(const Resource& resource) const {
  return std::max(resource.capacity - resource.foreground_rate, 1.0) *
         (is_feedback_enabled_ ? kFeedbackSpareShare : 1);
}

void LoadModel::compute_throughput() {
  for (const PairLoad& pair : pairs_) {
    const double writes = pair.writes_per_second[kUnaffected] + pair.writes_per_second[kAffected];
    for (const uint32_t link : pair.path) {
      resources_[get_resource_index(link)].foreground_rate +=
          writes * (is_disk(link) ? kDiskBytesPerWrite : kNetworkBytesPerWrite);
    }
  }
  for (const auto& [path, rate] : offered_fills_) {
    for (const uint32_t link : path) resources_[get_resource_index(link)].offered_rate += rate;
  }
  for (Resource& resource : resources_) {
    const double available = get_fill_capacity(resource);
    if (resource.offered_rate > available) resource.fill_share = available / resource.offered_rate;
  }
  for (const auto& [path, rate] : offered_fills_) {
    Resource& bottleneck = resources_[find_bottleneck(path)];
    for (const uint32_t link : path) {
      resources_[get_resource_index(link)].fill_rate += rate * bottleneck.fill_share;
    }
    if (bottleneck.fill_share < 1 && !is_feedback_enabled_) {
      bottleneck.queued_bytes +=
          static_cast<double>(compute_window_bytes(static_cast<uint64_t>(rate)));
    }
  }
}

void LoadModel::compute_delays() {
  const double frame_bytes = is_feedback_enabled_ ? kFeedbackFrameBytes : kFillFrameBytes;
  for (Resource& resource : resources_) {
    const double utilization = (resource.foreground_rate + resource.fill_rate) / resource.capacity;
    const double residual_bytes =
        (resource.fill_rate * frame_bytes + resource.foreground_rate * kDiskBytesPerWrite) /
        resource.capacity / 2;
    resource.delay_seconds =
        (residual_bytes / (1 - std::min(utilization, kMaxUtilization)) + resource.queued_bytes) /
        resource.capacity;
  }
  for (PairLoad& pair : pairs_) {
    // The two disks work in parallel.
    double disk_delay = 0;
    pair.network_delay_seconds = 0;
    for (const uint32_t link : pair.path) {
      const double delay = resources_[get_resource_index(link)].delay_seconds;
      if (is_disk(link)) {
        disk_delay = std::max(disk_delay, delay);
      } else {
        // The reply returns over the reverse link.
        pair.network_delay_seconds +=
            delay + resources_[BudgetLinks::get_reverse_link(link)].delay_seconds;
      }
    }
    pair.delay_seconds = kIdleDelaySeconds + disk_delay + pair.network_delay_seconds;
  }
}

}  // namespace buddy::fleet
