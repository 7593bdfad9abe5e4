#pragma once

// Which peers and clients a disk reaches, for ok-to-stop. An idle path can be cut for long before
// either end notices, so the disk probes its paths on request. A caller polls until it has a
// report.

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/membership/server_sessions.h"

namespace buddy {

class PathSurvey {
 public:
  struct Report {
    MonotonicTime query_time;
    MonotonicTime arrival_time;
    bool has_further_peers = false;  // Of its query.
    std::set<DiskId> reached_peers;
    // The clients of its volumes' attachments that have not answered.
    std::map<VolumeId, std::set<ClientId>> unreached_clients;
  };

  PathSurvey(LeaderContext& context, ServerSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // False for a server of release 0.4.0.
  static bool can_report(const Disk& disk);
  // Sends a query, unless one is unanswered or recent. The disk also connects to `further_peers`.
  void request_report(const Disk& disk, const std::vector<DiskId>& further_peers);
  void handle_report(const Disk& sender, const proto::PathReport& report);
  // Null without a recent one.
  const Report* find_report(const Disk& disk) const;
  // The disk has been asked for several seconds without an answer.
  bool is_silent(const Disk& disk) const;

 private:
  struct Entry {
    MonotonicTime request_time = MonotonicTime::min();  // Of the last call of request_report.
    MonotonicTime wait_start_time;
    // Of the last query.
    uint64_t number = 0;
    MonotonicTime query_time = MonotonicTime::min();
    bool has_further_peers = false;
    std::optional<Report> report;
  };

  LeaderContext& context_;
  ServerSessions& sessions_;
  std::map<DiskId, Entry> entries_;
};

}  // namespace buddy
