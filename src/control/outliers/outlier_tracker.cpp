#include "control/outliers/outlier_tracker.h"

#include <algorithm>

#include "control/outliers/outlier_group.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

using Server = OutlierTracker::Server;
using Observation = OutlierTracker::Observation;

// By indicator: the score that confirms an outlier. A busy host can delay a process for many
// seconds, but loses none of its packets.
constexpr std::array<Duration, kIndicatorCount> kConfirmationTimes = {30s, 15s, 30s, 30s};
constexpr Duration kTestInterval = 30s;
// The reports cover only the test load from this time on.
constexpr Duration kTestWarmUpTime = kPerformanceWindow + 2s;
constexpr Duration kTestDuration = kTestWarmUpTime + 10s;
// A fault that the test does not show delays the next return by this factor, so that the fourth
// suspicion outlasts the default server_wait_seconds.
constexpr int kRelapseFactor = 4;
constexpr Duration kRelapseWindow = 1h;
constexpr Duration kMaxFirstTestDelay = 2h;

void record_deviation(size_t indicator, const Comparison& comparison, Server& server) {
  server.deviation.set_indicator(static_cast<proto::Indicator>(indicator));
  server.deviation.set_value(static_cast<float>(comparison.value.value_or(0)));
  server.deviation.set_peer_value(static_cast<float>(comparison.peer_value));
}

// A disk at a rate limit delays its reads and its writes in turn, as its load changes. So a normal
// rating of one must not cancel the score of the other.
Rating get_scored_rating(const ServerComparison& comparison, size_t indicator) {
  if (indicator != proto::INDICATOR_DISK_WRITE && indicator != proto::INDICATOR_DISK_READ)
    return comparison[indicator].rating;
  return std::max(comparison[proto::INDICATOR_DISK_WRITE].rating,
                  comparison[proto::INDICATOR_DISK_READ].rating);
}

// Returns whether the server is a confirmed outlier right now. A slow processor also delays the
// disk's completions, so the first such indicator is the cause.
bool update_scores(const Observation& observation, bool is_disrupted, Server& server) {
  bool is_confirmed = false;
  for (size_t indicator = 0; indicator < kIndicatorCount; ++indicator) {
    const Comparison& comparison = observation.comparison[indicator];
    const Rating rating = get_scored_rating(observation.comparison, indicator);
    Duration& score = server.scores[indicator];
    if (rating <= Rating::kNormal)
      score = std::max(score - OutlierTracker::kUpdateInterval, Duration::zero());
    if (rating != Rating::kOutlier || is_disrupted) continue;
    score = std::min(score + OutlierTracker::kUpdateInterval, kConfirmationTimes[indicator]);
    if (score < kConfirmationTimes[indicator] || comparison.rating != rating || is_confirmed)
      continue;
    is_confirmed = true;
    record_deviation(indicator, comparison, server);
  }
  if (is_confirmed) server.state = OutlierState::kOutlier;
  if (server.scores[server.deviation.indicator()] == 0s) server.state = OutlierState::kNormal;
  return is_confirmed;
}

void start_suspicion(MonotonicTime now, Server& server) {
  const bool is_relapse = now < server.return_time + kRelapseWindow;
  server.first_test_delay =
      is_relapse ? std::min(server.first_test_delay * kRelapseFactor, kMaxFirstTestDelay)
                 : kTestInterval;
  server.state = OutlierState::kSuspect;
  server.test_time = now + server.first_test_delay;
}

bool is_test_passing(const Observation& observation, const Server& server) {
  const proto::Indicator indicator = server.deviation.indicator();
  Comparison comparison = observation.comparison[indicator];
  // A small cluster has too few peers without its suspect, so their former value stands in.
  if (comparison.rating == Rating::kUnknown && comparison.value)
    comparison = rate_value(indicator, *comparison.value, server.deviation.peer_value());
  return observation.has_carried_test_load && comparison.rating == Rating::kNormal &&
         std::ranges::count(observation.comparison, Rating::kOutlier, &Comparison::rating) == 0;
}

void update_suspect(const Observation& observation, MonotonicTime now, Server& server) {
  if (now < server.test_time) return;
  server.state = OutlierState::kTesting;
  if (now < server.test_time + kTestWarmUpTime) return;
  if (!is_test_passing(observation, server)) {
    server.state = OutlierState::kSuspect;
    server.test_time = now + kTestInterval;
    const auto worst = std::ranges::max_element(observation.comparison, {}, &Comparison::rating);
    if (worst->rating == Rating::kOutlier)
      record_deviation(static_cast<size_t>(worst - observation.comparison.begin()), *worst, server);
  } else if (now >= server.test_time + kTestDuration) {
    server = {.first_test_delay = server.first_test_delay, .return_time = now};
  }
}

}  // namespace

void OutlierTracker::update(std::span<const Observation> observations, const Conditions& conditions,
                            MonotonicTime now) {
  servers_.resize(observations.size());
  std::vector<uint32_t> host_indexes;
  for (const Observation& observation : observations) {
    if (observation.is_in_service) host_indexes.push_back(observation.host_index);
  }
  OutlierGroup suspects(host_indexes);
  std::vector<size_t> confirmed_indexes;
  for (size_t index = 0; index < servers_.size(); ++index) {
    const Observation& observation = observations[index];
    Server& server = servers_[index];
    if (server.is_suspect() && !conditions.is_ejection_enabled)
      server.state = OutlierState::kOutlier;
    if (server.is_suspect()) {
      update_suspect(observation, now, server);
    } else if (update_scores(observation, conditions.is_disrupted, server)) {
      confirmed_indexes.push_back(index);
    }
    if (observation.is_in_service && server.is_suspect())
      suspects.add_server(observation.host_index);
  }
  for (const size_t index : confirmed_indexes) {
    const uint32_t host_index = observations[index].host_index;
    if (!conditions.is_ejection_enabled || !suspects.can_add(host_index)) continue;
    start_suspicion(now, servers_[index]);
    suspects.add_server(host_index);
  }
}

void OutlierTracker::adopt_suspect(size_t index, const proto::Deviation& deviation,
                                   MonotonicTime now) {
  servers_.resize(std::max(servers_.size(), index + 1));
  servers_[index].deviation = deviation;
  start_suspicion(now, servers_[index]);
}

const Server& OutlierTracker::get_server(size_t index) const {
  static const Server kNormalServer;
  return index < servers_.size() ? servers_[index] : kNormalServer;
}

}  // namespace buddy
