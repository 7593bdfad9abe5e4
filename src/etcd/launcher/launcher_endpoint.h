#pragma once

#include <mutex>

#include "etcd/client/launcher_status.h"
#include "etcd/launcher/start_decision.h"

namespace buddy {

// Answers on a member's ports until etcd takes them over: other launchers on the peer port, and
// controllers on the client port.
class LauncherEndpoint {
 public:
  LauncherEndpoint();

  // Call set_report first.
  Result<> listen(const TlsFiles& tls, const std::string& peer_address,
                  const std::string& client_address);
  void set_report(MemberReport report);
  // The last report, with `is_vouched` once a controller has passed on an operator's assertion.
  MemberReport get_report() const;
  // Returns whether the reason for waiting has changed.
  bool set_reason(const std::string& reason);

 private:
  HttpsResponse answer_controller(const HttpRequest& request);

  const uint64_t incarnation_;
  mutable std::mutex mutex_;
  MemberReport report_;  // Guarded by mutex_, like reason_.
  std::string reason_ = "it has not yet heard from the other members";
  std::vector<std::unique_ptr<HttpsResponder>> responders_;
};

}  // namespace buddy
