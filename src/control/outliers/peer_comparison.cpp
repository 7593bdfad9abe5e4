#include "control/outliers/peer_comparison.h"

#include <algorithm>
#include <map>

#include "common/units.h"
#include "control/outliers/outlier_group.h"

namespace buddy {
namespace {

// An outlier's value is at least this multiple of its peers'.
constexpr double kOutlierFactor = 6;
constexpr size_t kMinPeerCount = 4;  // Including the outlier.
constexpr double kMaxDeviceUtilization = 0.5;
// A rate limit lets a short burst exceed it.
constexpr double kThroughputMargin = 1.15;
// Completions wait for a busier event loop, so its latencies are not the disk's.
constexpr double kMaxEventLoopUtilization = 0.5;
// Both directions of one link.
constexpr size_t kMinIgnoredLinkCount = 2;
// So a few busy links do not outweigh the others.
constexpr double kMaxSegmentWeight = 200;
constexpr double kMinLostSegmentCount = 4;

struct Rule {
  // A smaller excess harms no guest, whatever its ratio.
  double min_excess;
  // Up to this load, all peers are under like load.
  double idle_load;
  // Otherwise those with this share of the server's load are, and this many must exist.
  double min_load_ratio;
  size_t min_like_peer_count;
};

// By proto::Indicator. A link may be saturated at any higher load, and the buddy of a busy volume
// has its primary's load but half of its traffic. A queue does not raise a disk's service time, so
// that only needs peers that are not idle.
constexpr std::array<Rule, kIndicatorCount> kRules{{{0.002, 128 * kKiB, 1, 2},
                                                    {0.005, 128 * kKiB, 1, 2},
                                                    {0.0015, 5, 0.25, 1},
                                                    {0.0015, 5, 0.25, 1}}};

// One indicator of one server.
struct Reading {
  double value = 0;
  double load = 0;
  // What other evidence says about the peers' value.
  double min_peer_value = 0;
  // It may be an outlier. Otherwise the reading is only a peer's, or shows that a server is normal.
  bool is_conclusive = true;
  bool may_load_explain_value = true;
  uint32_t host_index = 0;
};

using Readings = std::vector<std::optional<Reading>>;  // By server.
using LinkList = std::vector<const LinkMeasurement*>;

double compute_loss_ratio(const LinkMeasurement* link) {
  return link->lost_segment_count / std::max(link->segment_count, 1.0);
}

struct LossSum {
  void add_link(const LinkMeasurement* link) {
    const double weight = std::min(link->segment_count, kMaxSegmentWeight);
    segment_count += weight;
    lost_count += weight * compute_loss_ratio(link);
  }
  double get_ratio() const { return lost_count / std::max(segment_count, 1.0); }

  double segment_count = 0;
  double lost_count = 0;
};

// Each server's links in both directions, without those that a suspect explains.
std::vector<LinkList> group_links(std::span<const ServerMeasurement> servers) {
  std::vector<LinkList> links(servers.size());
  for (size_t index = 0; index < servers.size(); ++index) {
    if (!servers[index].is_known) continue;
    for (const LinkMeasurement& link : servers[index].links) {
      const ServerMeasurement& peer = servers[link.peer_index];
      if (!peer.is_known || link.peer_index == index) continue;
      if (!peer.is_suspect) links[index].push_back(&link);
      if (!servers[index].is_suspect) links[link.peer_index].push_back(&link);
    }
  }
  return links;
}

// A faulty server spoils one link of each partner, so each server's worst third does not count.
// Returns the others with the worst first, or none if they are too few.
template <typename Projection>
std::span<const LinkMeasurement*> drop_worst_links(LinkList& links, Projection get_value) {
  if (links.size() < 2 * kMinIgnoredLinkCount) return {};
  const size_t count = std::max(kMinIgnoredLinkCount, links.size() / 3);
  std::ranges::nth_element(links, links.begin() + std::ptrdiff_t(count), std::greater(), get_value);
  return std::span(links).subspan(count);
}

Readings read_round_trips(std::span<const ServerMeasurement> servers,
                          std::vector<LinkList>& links) {
  Readings readings(servers.size());
  std::map<uint32_t, double> min_values_by_zone;
  std::map<uint32_t, size_t> counts_by_zone;
  for (size_t index = 0; index < servers.size(); ++index) {
    const auto kept = drop_worst_links(links[index], &LinkMeasurement::round_trip_seconds);
    if (kept.empty()) continue;
    const double value = kept.front()->round_trip_seconds;
    readings[index] = {value, servers[index].load};
    double& min_value = min_values_by_zone.emplace(servers[index].zone_index, value).first->second;
    min_value = std::min(min_value, value);
    ++counts_by_zone[servers[index].zone_index];
  }
  // A whole zone may be distant.
  for (size_t index = 0; index < servers.size(); ++index) {
    std::optional<Reading>& reading = readings[index];
    if (!reading) continue;
    reading->min_peer_value = min_values_by_zone[servers[index].zone_index];
    reading->is_conclusive = counts_by_zone[servers[index].zone_index] > 1;
  }
  return readings;
}

// Over the links between the servers that are certainly no outliers. A single server has too few
// samples to show a low rate of loss that all share.
double compute_common_loss(std::span<const ServerMeasurement> servers, const Readings& readings,
                           OutlierGroup group) {
  std::vector<std::pair<double, size_t>> ranking;
  std::vector<bool> is_ordinary(servers.size());
  for (size_t index = 0; index < servers.size(); ++index) {
    is_ordinary[index] = servers[index].is_known && !servers[index].is_suspect;
    if (const std::optional<Reading>& reading = readings[index]; reading && is_ordinary[index])
      ranking.emplace_back(reading->value, index);
  }
  std::ranges::sort(ranking, std::greater());
  for (const auto& [value, index] : ranking) {
    if (!group.can_add(servers[index].host_index)) break;
    group.add_server(servers[index].host_index);
    is_ordinary[index] = false;
  }
  LossSum sum;
  for (size_t index = 0; index < servers.size(); ++index) {
    for (const LinkMeasurement& link : servers[index].links) {
      if (is_ordinary[index] && is_ordinary[link.peer_index]) sum.add_link(&link);
    }
  }
  return sum.get_ratio();
}

Readings read_losses(std::span<const ServerMeasurement> servers, std::vector<LinkList>& links,
                     std::span<const ServerComparison> comparisons,
                     const OutlierGroup& empty_group) {
  Readings readings(servers.size());
  for (size_t index = 0; index < servers.size(); ++index) {
    const auto kept = drop_worst_links(links[index], compute_loss_ratio);
    if (kept.empty()) continue;
    LossSum sum;
    for (const LinkMeasurement* link : kept) sum.add_link(link);
    // A server's own load drops packets only behind a queue.
    const bool has_no_queue =
        comparisons[index][proto::INDICATOR_ROUND_TRIP].rating == Rating::kNormal;
    readings[index] = {.value = sum.get_ratio(),
                       .load = servers[index].load,
                       .is_conclusive = sum.lost_count >= kMinLostSegmentCount,
                       .may_load_explain_value = !has_no_queue};
  }
  const double common_loss = compute_common_loss(servers, readings, empty_group);
  for (std::optional<Reading>& reading : readings) {
    if (reading) reading->min_peer_value = common_loss;
  }
  return readings;
}

double compute_utilization(const DeviceMeasurement& device) {
  return device.service_seconds * device.throughput.operations_per_second;
}

// A healthy device at the limit of its throughput looks like a faulty one, unless a peer or the
// device itself has carried more of what keeps it busy.
bool may_device_be_saturated(const ServerMeasurement& server,
                             std::span<const ServerMeasurement* const> unloaded_peers) {
  if (!is_device_busy(server)) return false;
  const auto field = compute_utilization(server.reads) > compute_utilization(server.writes)
                         ? &ServerMeasurement::reads
                         : &ServerMeasurement::writes;
  const auto is_higher = [&own = (server.*field).throughput](const Throughput& other) {
    return other.operations_per_second >= kThroughputMargin * own.operations_per_second &&
           other.bytes_per_second >= kThroughputMargin * own.bytes_per_second;
  };
  return !is_higher((server.*field).proven_throughput) &&
         std::ranges::none_of(unloaded_peers, [&](const ServerMeasurement* peer) {
           return is_higher((peer->*field).throughput);
         });
}

Readings read_devices(std::span<const ServerMeasurement> servers,
                      DeviceMeasurement ServerMeasurement::*field) {
  std::vector<const ServerMeasurement*> unloaded_peers;
  for (const ServerMeasurement& server : servers) {
    if (server.is_known && !is_device_busy(server)) unloaded_peers.push_back(&server);
  }
  Readings readings;
  for (const ServerMeasurement& server : servers) {
    std::optional<Reading>& reading = readings.emplace_back();
    const DeviceMeasurement& device = server.*field;
    if (!server.is_known || device.service_seconds <= 0) continue;
    reading = {.value = device.service_seconds,
               .load = device.throughput.operations_per_second,
               .is_conclusive = server.event_loop_utilization <= kMaxEventLoopUtilization &&
                                !may_device_be_saturated(server, unloaded_peers)};
  }
  return readings;
}

// Of the slowest peer that is certainly no outlier. `peers` has the highest value first.
std::optional<double> find_ordinary_value(std::span<const Reading* const> peers,
                                          OutlierGroup group) {
  if (peers.size() < kMinPeerCount) return std::nullopt;
  for (const Reading* peer : peers) {
    if (!group.can_add(peer->host_index)) return peer->value;
    group.add_server(peer->host_index);
  }
  return std::nullopt;
}

// `peers` has the highest value first, and may include `reading`.
Comparison compare_reading(proto::Indicator indicator, const Reading& reading,
                           std::span<const Reading* const> peers,
                           std::optional<double> ordinary_value) {
  const Comparison unknown{.value = reading.value};
  if (!ordinary_value) return unknown;
  const Rule& rule = kRules[indicator];
  const double peer_value = std::max(*ordinary_value, reading.min_peer_value);
  const Comparison comparison = rate_value(indicator, reading.value, peer_value);
  if (comparison.rating == Rating::kNormal) return comparison;
  if (!reading.is_conclusive) return unknown;
  if (reading.load <= rule.idle_load || !reading.may_load_explain_value) return comparison;

  std::vector<double> like_values;
  for (const Reading* peer : peers) {
    if (peer->host_index != reading.host_index && peer->load >= reading.load * rule.min_load_ratio)
      like_values.push_back(peer->value);
  }
  if (like_values.size() < rule.min_like_peer_count) return unknown;
  return rate_value(indicator, reading.value,
                    std::max(peer_value, like_values[(like_values.size() - 1) / 2]));
}

}  // namespace

Comparison rate_value(proto::Indicator indicator, double value, double peer_value) {
  const auto exceeds = [&](double share) {
    return value > std::max(share * kOutlierFactor * peer_value,
                            peer_value + share * kRules[indicator].min_excess);
  };
  const Rating rating = exceeds(1)     ? Rating::kOutlier
                        : exceeds(0.5) ? Rating::kBorderline
                                       : Rating::kNormal;
  return {rating, value, peer_value};
}

bool is_device_busy(const ServerMeasurement& server) {
  return compute_utilization(server.reads) + compute_utilization(server.writes) >
         kMaxDeviceUtilization;
}

std::vector<ServerComparison> compare_with_peers(std::span<const ServerMeasurement> servers) {
  std::vector<ServerComparison> comparisons(servers.size());
  std::vector<uint32_t> host_indexes;
  for (const ServerMeasurement& server : servers) {
    if (server.is_known) host_indexes.push_back(server.host_index);
  }
  const OutlierGroup empty_group(host_indexes);
  const auto compare_readings = [&](proto::Indicator indicator, Readings readings) {
    std::vector<const Reading*> peers;
    for (size_t index = 0; index < servers.size(); ++index) {
      std::optional<Reading>& reading = readings[index];
      if (!reading) continue;
      reading->host_index = servers[index].host_index;
      if (!servers[index].is_suspect) peers.push_back(&*reading);
    }
    std::ranges::stable_sort(peers, std::greater(), &Reading::value);
    const std::optional<double> ordinary_value = find_ordinary_value(peers, empty_group);
    for (size_t index = 0; index < servers.size(); ++index) {
      if (const std::optional<Reading>& reading = readings[index]) {
        comparisons[index][indicator] = compare_reading(indicator, *reading, peers, ordinary_value);
      }
    }
  };
  std::vector<LinkList> links = group_links(servers);
  compare_readings(proto::INDICATOR_ROUND_TRIP, read_round_trips(servers, links));
  compare_readings(proto::INDICATOR_PACKET_LOSS,
                   read_losses(servers, links, comparisons, empty_group));
  compare_readings(proto::INDICATOR_DISK_WRITE, read_devices(servers, &ServerMeasurement::writes));
  compare_readings(proto::INDICATOR_DISK_READ, read_devices(servers, &ServerMeasurement::reads));
  return comparisons;
}

}  // namespace buddy
