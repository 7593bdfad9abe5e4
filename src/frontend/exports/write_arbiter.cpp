#include "frontend/exports/write_arbiter.h"

#include <algorithm>

#include "frontend/exports/client_matcher.h"

namespace buddy {
namespace {

// The close of an abandoned connection follows its delayed writes, and discards the waiting ones.
constexpr Duration kDelayedCloseTimeout = 1s;

bool is_client_present(const GatewayOptions& options, const Session& session) {
  return !session.sockets.empty() ||
         (session.is_idle_holder &&
          get_peer_state(options, session.record) != ProcessState::kEnded);
}

void announce_moved_owner(const std::shared_ptr<Export>& target) {
  // The volume owns this callback, which must therefore not own the export.
  target->volume->announce_moved_owner(target->moved_owner, target->is_moved_standby,
                                       [weak_target = std::weak_ptr(target)](const auto& status) {
                                         if (status || !is_retryable(status.error().code)) return;
                                         if (const auto retained = weak_target.lock())
                                           announce_moved_owner(retained);
                                       });
}

}  // namespace

WriteArbiter::WriteArbiter(Runtime& runtime, const GatewayOptions& options,
                           const SessionTable& sessions, std::function<void()> on_finished)
    : runtime_(runtime),
      options_(options),
      sessions_(sessions),
      on_finished_(std::move(on_finished)),
      retries_(runtime) {}

ClaimOptions WriteArbiter::get_claim_options(const std::string& volume_name, const Export& target,
                                             Duration waited, uint64_t owner) const {
  return {.is_forced = options_.is_attach_forced,
          .has_other_writer = std::ranges::any_of(
              list_other_writers(volume_name, target, owner), [&](const auto& writer) {
                return writer->is_idle_holder || has_live_connection(*writer, waited);
              })};
}

void WriteArbiter::attach_volume(std::shared_ptr<Session> session, std::shared_ptr<Export> target,
                                 Client::Callback<void> callback) {
  Attach attach{std::move(session), std::move(target), std::move(callback), runtime_.get_time()};
  retries_.push([this, attach = std::move(attach)] { start_attach(attach); });
  retries_.retry_now();
}

void WriteArbiter::update_idle_holder(const std::shared_ptr<Session>& session,
                                      const std::shared_ptr<Export>& target) {
  update_moved_owner(session->record.volume_name, target);
  if (!session->is_idle_holder) return detach_if_unused(session->record.volume_name, target);
  if (!is_retaining_) attach_volume(session, target, [](const Result<>&) {});
}

void WriteArbiter::update_moved_owner(const std::string& volume_name,
                                      const std::shared_ptr<Export>& target) {
  if (is_retaining_) return;
  const SessionList writers = list_moved_writers(volume_name, *target);
  const uint64_t owner = writers.empty() ? 0 : target->data->get_info().owner;
  const auto has_permit = [](const auto& writer) { return writer->record.claim.is_under_permit(); };
  const bool is_standby = !writers.empty() && std::ranges::all_of(writers, has_permit);
  if (target->moved_owner == owner && target->is_moved_standby == is_standby) return;
  target->moved_owner = owner;
  target->is_moved_standby = is_standby;
  announce_moved_owner(target);
}

void WriteArbiter::start_attach(const Attach& attach) {
  // An idle moved writer is only announced.
  const bool is_idle_last_writer = attach.session->is_idle_holder &&
                                   attach.session->is_last_writer(attach.target->data->get_info());
  if (attach.session->sockets.empty() && !is_idle_last_writer) return;
  const Duration waited = runtime_.get_time() - attach.start_time;
  if (attach.session->may_be_superseded && waited < kDelayedCloseTimeout) {
    return retries_.push([this, attach] { start_attach(attach); });
  }
  attach.session->may_be_superseded = false;
  const SessionRecord& record = attach.session->record;
  Export& target = *attach.target;
  if (target.writing_owner == record.claim.owner) return attach.callback({});
  bool is_ready = !target.is_attaching;
  // Force overrides only other gateways' writers, so a dead one here must be closed first.
  if (!record.claim.is_handover() ||
      (record.claim.is_granted() && !record.claim.is_under_permit())) {
    for (const auto& writer : list_other_writers(record.volume_name, target, record.claim.owner)) {
      is_ready &= close_dead_connections(*writer, waited,
                                         /*may_close_silent=*/true);
    }
  }
  if (!is_ready) return retries_.push([this, attach] { start_attach(attach); });

  const ClaimOptions options =
      get_claim_options(record.volume_name, target, /*waited=*/{}, record.claim.owner);
  // The previous writer's later writes must not execute under the new attachment.
  const uint64_t previous_owner = std::exchange(target.writing_owner, 0);
  target.is_attaching = target.needs_detach = true;
  // The volume owns this callback, which must therefore own neither the export nor the session.
  target.volume->attach(record.claim, options,
                        [this, entry = busy_exports_.insert(busy_exports_.end(), attach.target),
                         previous_owner, owner = record.claim.owner, name = record.volume_name,
                         callback = attach.callback](const Result<>& result) {
                          const std::shared_ptr<Export> attached = std::move(*entry);
                          busy_exports_.erase(entry);
                          attached->is_attaching = false;
                          if (result) {
                            attached->writing_owner = owner;
                          } else if (!is_retryable(result.error().code)) {
                            attached->writing_owner = previous_owner;
                          }
                          retries_.retry_now();
                          callback(result);
                          detach_if_unused(name, attached);
                          on_finished_();
                        });
}

void WriteArbiter::detach_if_unused(const std::string& volume_name,
                                    const std::shared_ptr<Export>& target,
                                    bool is_connection_lost) {
  if (is_retaining_ || target->is_attaching || !target->needs_detach) return;
  const SessionList writers = list_writers(volume_name, *target);
  if (is_connection_lost && std::ranges::all_of(writers, &Session::is_idle_holder)) {
    target->volume->abandon_writes();
  }
  if (!writers.empty()) return;
  target->writing_owner = 0;
  target->needs_detach = false;
  target->volume->detach(
      [this, volume_name,
       entry = busy_exports_.insert(busy_exports_.end(), target)](const Result<>& result) {
        const std::shared_ptr<Export> detached = std::move(*entry);
        busy_exports_.erase(entry);
        detached->needs_detach |= !result && is_retryable(result.error().code);
        detach_if_unused(volume_name, detached);
        on_finished_();
      });
}

SessionList WriteArbiter::list_writers(const std::string& volume_name, const Export& target) const {
  SessionList sessions = sessions_.list_sessions(volume_name);
  std::erase_if(sessions, [&](const std::shared_ptr<Session>& session) {
    return !is_client_present(options_, *session) ||
           session->record.claim.owner != target.writing_owner ||
           !session->may_write(target.data->get_info());
  });
  return sessions;
}

SessionList WriteArbiter::list_moved_writers(const std::string& volume_name,
                                             const Export& target) const {
  SessionList sessions = sessions_.list_sessions(volume_name);
  std::erase_if(sessions, [&](const std::shared_ptr<Session>& session) {
    const VolumeInfo info = target.data->get_info();
    return !is_client_present(options_, *session) || session->record.volume != info.id ||
           !session->is_moved_writer(info);
  });
  return sessions;
}

SessionList WriteArbiter::list_other_writers(const std::string& volume_name, const Export& target,
                                             uint64_t owner) const {
  SessionList sessions = list_writers(volume_name, target);
  std::ranges::copy(list_moved_writers(volume_name, target), std::back_inserter(sessions));
  std::erase_if(sessions,
                [&](const auto& session) { return session->record.claim.owner == owner; });
  return sessions;
}

}  // namespace buddy
