#include "control/outliers/peer_comparison.h"

#include <algorithm>
#include <map>

#include "common/units.h"

namespace buddy {
namespace {

// An outlier's value is at least this multiple of its peers'.
constexpr double kOutlierFactor = 6;
constexpr size_t kMinPeerCount = 3;
constexpr size_t kMaxOutlierPercent = 2;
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
  double get_ratio() const { return std::max(lost_count, 0.0) / std::max(segment_count, 1.0); }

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

Readings read_losses(std::span<const ServerMeasurement> servers, std::vector<LinkList>& links,
                     std::span<const ServerComparison> comparisons) {
  std::vector<LossSum> sums(servers.size());
  LossSum total;
  for (size_t index = 0; index < servers.size(); ++index) {
    if (servers[index].is_suspect) continue;
    for (const LinkMeasurement* link : links[index]) sums[index].add_link(link);
    // Each link has two ends.
    total.segment_count += sums[index].segment_count / 2;
    total.lost_count += sums[index].lost_count / 2;
  }
  Readings readings(servers.size());
  for (size_t index = 0; index < servers.size(); ++index) {
    const auto kept = drop_worst_links(links[index], compute_loss_ratio);
    if (kept.empty()) continue;
    LossSum sum;
    for (const LinkMeasurement* link : kept) sum.add_link(link);
    const LossSum others{total.segment_count - sums[index].segment_count,
                         total.lost_count - sums[index].lost_count};
    // A server's own load drops packets only behind a queue.
    const bool has_no_queue =
        comparisons[index][proto::INDICATOR_ROUND_TRIP].rating == Rating::kNormal;
    readings[index] = {.value = sum.get_ratio(),
                       .load = servers[index].load,
                       .min_peer_value = others.get_ratio(),
                       .is_conclusive = sum.lost_count >= kMinLostSegmentCount,
                       .may_load_explain_value = !has_no_queue};
  }
  return readings;
}

Readings read_devices(std::span<const ServerMeasurement> servers,
                      DeviceMeasurement ServerMeasurement::*field) {
  Readings readings;
  for (const ServerMeasurement& server : servers) {
    std::optional<Reading>& reading = readings.emplace_back();
    const DeviceMeasurement& device = server.*field;
    if (!server.is_known || device.service_seconds <= 0) continue;
    reading = {.value = device.service_seconds,
               .load = device.operations_per_second,
               .is_conclusive = server.event_loop_utilization <= kMaxEventLoopUtilization};
  }
  return readings;
}

Comparison rate_value(const Rule& rule, double value, double peer_value) {
  const auto exceeds = [&](double share) {
    return value >
           std::max(share * kOutlierFactor * peer_value, peer_value + share * rule.min_excess);
  };
  const Rating rating = exceeds(1)     ? Rating::kOutlier
                        : exceeds(0.5) ? Rating::kBorderline
                                       : Rating::kNormal;
  return {rating, value, peer_value};
}

// `peers` has the highest value first, and may include `reading`.
Comparison compare_reading(const Rule& rule, const Reading& reading, bool is_peer,
                           std::span<const Reading* const> peers, size_t max_outlier_count) {
  if (peers.size() < std::max(kMinPeerCount + (is_peer ? 1 : 0), max_outlier_count + 1)) return {};
  // The slowest peer that is certainly no outlier itself.
  const double peer_value = std::max(peers[max_outlier_count]->value, reading.min_peer_value);
  const Comparison comparison = rate_value(rule, reading.value, peer_value);
  if (comparison.rating == Rating::kNormal) return comparison;
  if (!reading.is_conclusive) return {};
  if (reading.load <= rule.idle_load || !reading.may_load_explain_value) return comparison;

  std::vector<double> like_values;
  for (const Reading* peer : peers) {
    if (peer != &reading && peer->load >= reading.load * rule.min_load_ratio)
      like_values.push_back(peer->value);
  }
  if (like_values.size() < rule.min_like_peer_count) return {};
  return rate_value(rule, reading.value,
                    std::max(peer_value, like_values[(like_values.size() - 1) / 2]));
}

}  // namespace

size_t compute_max_outlier_count(size_t server_count) {
  // One disk and one link may be faulty at once, but a small cluster can spare only one server.
  constexpr size_t kMaxSmallClusterSize = 15;
  if (server_count <= kMaxSmallClusterSize) return 1;
  return std::max<size_t>(2, server_count * kMaxOutlierPercent / 100);
}

std::vector<ServerComparison> compare_with_peers(std::span<const ServerMeasurement> servers) {
  std::vector<ServerComparison> comparisons(servers.size());
  const size_t max_outlier_count = compute_max_outlier_count(
      static_cast<size_t>(std::ranges::count(servers, true, &ServerMeasurement::is_known)));
  const auto compare_readings = [&](proto::Indicator indicator, const Readings& readings) {
    std::vector<const Reading*> peers;
    for (size_t index = 0; index < servers.size(); ++index) {
      const std::optional<Reading>& reading = readings[index];
      if (reading && !servers[index].is_suspect) peers.push_back(&*reading);
    }
    std::ranges::stable_sort(peers, std::greater(), &Reading::value);
    for (size_t index = 0; index < servers.size(); ++index) {
      const std::optional<Reading>& reading = readings[index];
      if (!reading) continue;
      comparisons[index][indicator] = compare_reading(
          kRules[indicator], *reading, !servers[index].is_suspect, peers, max_outlier_count);
    }
  };
  std::vector<LinkList> links = group_links(servers);
  compare_readings(proto::INDICATOR_ROUND_TRIP, read_round_trips(servers, links));
  compare_readings(proto::INDICATOR_PACKET_LOSS, read_losses(servers, links, comparisons));
  compare_readings(proto::INDICATOR_DISK_WRITE, read_devices(servers, &ServerMeasurement::writes));
  compare_readings(proto::INDICATOR_DISK_READ, read_devices(servers, &ServerMeasurement::reads));
  return comparisons;
}

}  // namespace buddy
