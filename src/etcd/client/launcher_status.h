#pragma once

// What a controller and the launcher of a member that has not started exchange on its client port.

#include <optional>
#include <set>
#include <string>

#include "etcd/client/https.h"

namespace buddy {

// etcd's peers and clients treat this status as temporary.
inline constexpr unsigned kStatusServiceUnavailable = 503;

struct LauncherStatus {
  std::string name;
  std::string reason;  // Why the member waits.
  // Random for each start of the launcher. 0 unless the disk is unproven.
  uint64_t incarnation = 0;
};

// Also tells the launcher which incarnations an operator has vouched for. Returns nothing unless a
// launcher answers.
std::optional<LauncherStatus> fetch_launcher_status(HttpsClient& client,
                                                    const std::set<uint64_t>& vouched_incarnations,
                                                    Duration timeout);

// For the launcher, which gives this answer to every request.
HttpsResponse encode_launcher_status(const LauncherStatus& status);
bool is_vouched_by(const HttpRequest& request, uint64_t incarnation);

}  // namespace buddy
