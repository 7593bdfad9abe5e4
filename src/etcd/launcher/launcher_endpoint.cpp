#include "etcd/launcher/launcher_endpoint.h"

#include <random>
#include <utility>

#include "etcd/launcher/member_peers.h"

namespace buddy {
namespace {

uint64_t generate_incarnation() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

}  // namespace

LauncherEndpoint::LauncherEndpoint() : incarnation_(generate_incarnation()) {}

Result<> LauncherEndpoint::listen(const TlsFiles& tls, const std::string& peer_address,
                                  const std::string& client_address) {
  const auto add_responder = [&](const std::string& address,
                                 const HttpsResponder::Handler& handler) {
    return HttpsResponder::create(tls, address, handler)
        .map([this](std::unique_ptr<HttpsResponder> responder) {
          responders_.push_back(std::move(responder));
        });
  };
  RETURN_IF_ERROR(add_responder(
      peer_address, [this](const HttpRequest&) { return encode_launcher_report(get_report()); }));
  return add_responder(client_address, std::bind_front(&LauncherEndpoint::answer_controller, this));
}

void LauncherEndpoint::set_report(MemberReport report) {
  const std::lock_guard lock(mutex_);
  report_ = std::move(report);
}

MemberReport LauncherEndpoint::get_report() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

bool LauncherEndpoint::set_reason(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  return std::exchange(reason_, reason) != reason;
}

HttpsResponse LauncherEndpoint::answer_controller(const HttpRequest& request) {
  const std::lock_guard lock(mutex_);
  const uint64_t incarnation = report_.state == MemberState::kUnproven ? incarnation_ : 0;
  report_.is_vouched |= is_vouched_by(request, incarnation);
  return encode_launcher_status({report_.name, "waits because " + reason_, incarnation});
}

}  // namespace buddy
