#include "attachment/change_rules.h"

#include <algorithm>

#include "attachment/gateway_access.h"
#include "attachment/reader_records.h"
#include "attachment/role_transitions.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

using Change = proto::AttachmentChange;
using Entry = proto::Attachment;
using Outcome = Result<const Entry*>;
using Peer = proto::AttachmentPeer;

// A process chooses its own name, so that can have any bytes.
std::string make_printable(std::string description) {
  description.resize(std::min(description.size(), kMaxAttachmentDescriptionBytes));
  std::ranges::replace_if(
      description, [](char character) { return character < ' ' || character > '~'; }, '?');
  return description;
}

Result<> validate_gateway_name(const std::string& name) {
  if (name.size() <= kMaxGatewayNameBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "the gateway's name has {} bytes, over {}",
                    name.size(), kMaxGatewayNameBytes);
}

Result<> validate_required_gateway(const std::string& name) {
  if (name.empty()) return make_error(ErrorCode::kInvalidArgument, "the gateway's name is empty");
  return validate_gateway_name(name);
}

// The comments name the rules of docs/attachments.md.
class ChangeRules {
 public:
  ChangeRules(proto::AttachmentTable& table, const std::string& volume_name,
              const ChangeContext& context)
      : table_(table), volume_name_(volume_name), context_(context) {}

  Entry* find_token(const std::string& token) {
    return find_entry(
        [&](const Entry& entry) { return entry.kind() == Entry::TOKEN && entry.token() == token; });
  }

  // B11.
  Outcome inspect(const Change::Inspect& request) {
    if (request.has_added_reader()) {
      RETURN_IF_ERROR(
          add_reader(table_, request.added_reader(), context_.is_snapshot_deleted, volume_name_));
    }
    return find_token(request.token());
  }

  // A2, A3 and B9.
  Outcome open_token(const Change::OpenToken& request) {
    const Peer& peer = request.peer();
    RETURN_IF_ERROR(validate_gateway_name(peer.gateway()));
    Entry* entry = find_token(request.token());
    if (entry == nullptr) {
      return make_error(ErrorCode::kFenced,
                        "volume '{0}' has no attachment with this token or tag, which may have "
                        "been detached; get an export with `buddy volume attach {0} --name NAME`",
                        volume_name_);
    }
    if (is_unclaimed(*entry)) {
      return refuse(
          "has the attachment {1} from release 0.3.0, and no session file of gateway {2} proves "
          "that this is its client; run `buddy volume attach {0} --name NAME --replace {3}`",
          describe_attachment(*entry), peer.gateway(), entry->name());
    }
    if (is_gateway_fenced(*entry, peer.gateway())) {
      return refuse(
          "has been detached from gateway {1}; once the former clients there have stopped, repeat "
          "`buddy volume attach {0} --name {2} --preempt --gateway {1}`",
          peer.gateway(), entry->name());
    }
    const bool is_resume = peer.has_process() && is_same_process(entry->process(), peer.process());
    if (entry->is_preemptible()) {
      if (!peer.gateway().empty()) admit_gateway(*entry, peer.gateway());
    } else {
      if (!entry->gateway().empty() && !peer.gateway().empty() &&
          entry->gateway() != peer.gateway()) {
        return refuse(
            "is not attached at gateway {2}, but as {1}; attach it there with `buddy "
            "volume attach {0} --name NAME --gateway {2}`, and --migrate-from or --replace",
            describe_attachment(*entry), peer.gateway());
      }
      RETURN_IF_ERROR(check_library_conflict(*entry, peer));
      const auto is_token_process = [&](const proto::ProcessIdentity& process) {
        return is_same_process(process, entry->process());
      };
      if (entry->has_process() && !is_resume &&
          std::ranges::none_of(request.absent_processes(), is_token_process) &&
          !is_bug_seeded("token_ignores_its_process")) {
        return refuse(
            "is used as {1} by a process that still runs; run `buddy volume attach {0} --name "
            "NAME` with --read-only to read it, or with --replace {2}",
            describe_attachment(*entry), entry->name());
      }
    }
    return start_generation(*entry, peer, is_resume);
  }

  // B2. The gateway has checked its markers.
  Outcome open_name(const Change::OpenName& request) {
    const Peer& peer = request.peer();
    RETURN_IF_ERROR(validate_gateway_name(peer.gateway()));
    if (request.rollback_count() != table_.rollback_count()) {
      return make_error(ErrorCode::kFenced, "volume '{}' was rolled back while it was being opened",
                        volume_name_);
    }
    if (Entry* own = peer.has_process() ? find_process(peer.process()) : nullptr) {
      // Release 0.4.0 has converted it without knowing whether its permit was revoked.
      if (own->role() == Entry::SUCCESSOR && is_unclaimed(*own) && own->former_owner() == 0) {
        own->set_awaits_writer_end(true);
      }
      if (own->role() != Entry::FENCED) return start_generation(*own, peer, /*is_resume=*/true);
      return make_error(ErrorCode::kFenced,
                        "this process has lost volume '{0}' to another client or a command; to "
                        "use it again, get an export with `buddy volume attach {0} --name NAME`",
                        volume_name_);
    }
    if (table_.is_locked() && !(peer.has_process() && is_bug_seeded("lock_admits_processes"))) {
      return refuse(
          "has a locked name, because an unidentified client may have outdated data, or data of "
          "a deleted volume of that name; use `buddy volume attach {0} --name NAME`, read it as "
          "{0}+ro, or stop such clients and run `buddy volume unlock {0} --force`");
    }
    RETURN_IF_ERROR(demote_absent_libraries());
    return peer.has_process() ? open_as_new_process(peer) : open_as_unidentified(peer);
  }

  Outcome open_library(const Change::OpenLibrary& request) {
    // One Client attaches a volume once, so its earlier attachment has ended.
    for (const Entry* earlier : select_entries(table_, [&](const Entry& entry) {
           return entry.kind() == Entry::LIBRARY && entry.client() == to_integer(context_.client);
         })) {
      end_attachment(table_, *earlier);
    }
    replace_missing_writer(table_);
    if (request.is_forced()) revoke_owners(table_);
    // A successor fences the writer only by writing, even if the writer is silent.
    const bool is_successor = may_add_successor() && find_owner()->kind() == Entry::LIBRARY;
    if (!is_successor) RETURN_IF_ERROR(demote_absent_libraries());
    const Entry* owner = find_owner();
    if (owner != nullptr && !is_successor) return refuse_second_writer(*owner);
    const Result<Entry*> entry = add_entry(Entry::LIBRARY, Entry::SUCCESSOR);
    RETURN_IF_ERROR(entry);
    if (is_successor) {
      revoke_permit(table_);
    } else {
      assign_writer(table_, **entry);
    }
    Peer peer;
    peer.set_description(request.description());
    return start_generation(**entry, peer, /*is_resume=*/false);
  }

  // A6.
  Outcome renew(const Change::Renew& request) {
    Entry* entry = find_entry([&](const Entry& other) {
      return other.name() == request.name() && other.generation() != 0 &&
             other.role() != Entry::FENCED;
    });
    // An earlier attempt, whose reply the gateway has not awaited, has taken effect.
    if (entry != nullptr && entry->client() == to_integer(context_.client) &&
        entry->renewed_generation() == request.generation()) {
      return entry;
    }
    if (entry == nullptr ||
        ((entry->generation() != request.generation() || entry->client() != request.client()) &&
         !is_bug_seeded("renewal_ignores_generation"))) {
      return make_error(ErrorCode::kFenced,
                        "this client has lost volume '{}' to another client or a command",
                        volume_name_);
    }
    entry->set_renewed_generation(entry->generation());
    entry->set_generation(table_.version());
    entry->set_client(to_integer(context_.client));
    return entry;
  }

  // B4 and B9.
  Outcome release(const Change::Release& request) {
    if (request.has_removed_reader()) remove_reader(table_, request.removed_reader());
    Entry* entry = find_entry([&](const Entry& other) {
      return (other.generation() == request.generation() && request.generation() != 0) ||
             (other.kind() == Entry::UNIDENTIFIED && is_bug_seeded("release_ignores_generation"));
    });
    if (entry != nullptr && (!entry->was_resumed() || is_bug_seeded("resumed_client_is_released")))
      end_client(*entry);
    return nullptr;
  }

  // B4 and B9.
  Outcome report_exit(const Change::ReportExit& request) {
    for (Entry* entry : select_entries(table_, [&](const Entry& other) {
           return other.has_process() && is_same_process(other.process(), request.process());
         })) {
      end_client(*entry);
    }
    return nullptr;
  }

  // A1 and A4.
  Outcome attach(Change::Attach request) {
    RETURN_IF_ERROR(validate_attach(request));
    RETURN_IF_ERROR(clear_ended_references(request));
    if (Entry* existing =
            find_entry([&](const Entry& other) { return other.name() == request.name(); });
        existing != nullptr && request.replaced_name() != request.name()) {
      return repeat_attach(*existing, request);
    }
    if (!request.replaced_name().empty() && !has_ended(request.replaced_name())) {
      const Result<Entry*> replaced = get_by_name(request.replaced_name());
      RETURN_IF_ERROR(replaced);
      if ((*replaced)->role() == Entry::WRITER) {
        revoke_owners(table_);
      } else {
        revoke_attachment(table_, **replaced);
      }
    }
    const Result<Entry::Role> role = select_token_role(request);
    RETURN_IF_ERROR(role);
    const Result<Entry*> added = add_entry(Entry::TOKEN, *role);
    RETURN_IF_ERROR(added);
    Entry& entry = **added;
    entry.set_name(request.name());
    entry.set_creation_version(table_.version());
    entry.set_gateway(request.gateway());
    entry.set_is_read_only(request.is_read_only());
    entry.set_is_preemptible(request.is_preemptible());
    if (request.is_preemptible() && context_.cluster_version >= kVersion8) {
      begin_known_gateways(entry);
    }
    while (entry.token().size() < kTokenBytes) {
      const uint64_t random = context_.generate_random();
      entry.mutable_token()->append(reinterpret_cast<const char*>(&random), sizeof(random));
    }
    if (*role == Entry::CANDIDATE) {
      assign_writer(table_, entry, request.is_shared() ? Entry::SHARED_WRITER : Entry::WRITER);
    }
    return &entry;
  }

  // B5.
  Outcome detach(const Change::Detach& request) {
    if (request.requires_successor()) {
      if (has_ended_as_successor(request)) return nullptr;
      if (find_by_name(table_, request.name()) == nullptr &&
          (has_ended(request.name()) || request.has_creation_version())) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "attachment {:?} of volume '{}' has ended, and may have been the writer",
                          request.name().substr(0, kMaxAttachmentNameBytes), volume_name_);
      }
    }
    if (has_ended(request.name())) return nullptr;
    if (request.has_creation_version() &&
        !has_attachment(request.name(), request.creation_version())) {
      if (find_by_name(table_, request.name()) == nullptr) return nullptr;
      return make_error(ErrorCode::kNameReused,
                        "attachment {:?} of volume '{}' has ended, and its name is used again",
                        request.name(), volume_name_);
    }
    const Result<Entry*> entry = get_by_name(request.name());
    RETURN_IF_ERROR(entry);
    if (request.requires_successor() && (*entry)->role() != Entry::SUCCESSOR) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "attachment {} of volume '{}' is no successor, so it stays attached",
                        describe_attachment(**entry), volume_name_);
    }
    revoke_attachment(table_, **entry);
    return nullptr;
  }

  // B5.
  Outcome detach_gateway(const Change::DetachGateway& request) {
    const std::string& gateway = request.gateway();
    RETURN_IF_ERROR(validate_required_gateway(gateway));
    for (Entry* entry : select_entries(
             table_, [&](const Entry& other) { return may_be_used_at(other, gateway); })) {
      if (entry->gateway() == gateway) {
        table_.set_last_fenced_gateway(gateway);
        revoke_attachment(table_, *entry);
      } else if (entry->is_preemptible() && context_.cluster_version >= kVersion8) {
        fence_gateway(*entry, gateway);
      }
    }
    return nullptr;
  }

  Outcome claim_former(const Change::ClaimFormer& request) {
    RETURN_IF_ERROR(validate_required_gateway(request.gateway()));
    for (Entry& entry : *table_.mutable_attachments()) {
      if (is_unclaimed(entry) && entry.former_owner() != 0 &&
          entry.former_owner() == request.former_owner()) {
        entry.set_gateway(request.gateway());
      }
    }
    return nullptr;
  }

  // B6.
  Outcome allow_handover(const Change::AllowHandover& request) {
    const std::vector<Entry*> candidates = select_by_role(table_, Entry::CANDIDATE);
    if (candidates.size() == 1 && !is_bug_seeded("permit_needs_a_write")) {
      assign_writer(table_, *candidates.front());
    }
    const Entry* writer = find_owner();
    if (writer == nullptr) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{}' has no writer to hand over: {} clients have it open, and none "
                        "has written",
                        volume_name_, candidates.size());
    }
    if (writer->kind() != Entry::PROCESS && writer->kind() != Entry::LIBRARY) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{0}' is attached as {1}, which is no identified process; give the "
                        "destination its own export with `buddy volume attach {0} --name NAME "
                        "--gateway GATEWAY --migrate-from {2}`",
                        volume_name_, describe_attachment(*writer), writer->name());
    }
    table_.set_is_handover_allowed(true);
    table_.set_handover_timeout_seconds(request.timeout_seconds());
    table_.set_handover_start_milliseconds(context_.wall_time.time_since_epoch() / 1ms);
    return nullptr;
  }

  // B6. The successor is not fenced, because the report of its source's exit may be in flight.
  Outcome revoke_handover() {
    revoke_permit(table_);
    for (Entry* successor : select_by_role(table_, Entry::SUCCESSOR)) {
      // One from `attach --migrate-from` has used no permit.
      if (successor->creation_version() == 0) successor->set_awaits_writer_end(true);
    }
    return nullptr;
  }

  Outcome unlock() {
    for (const Entry* entry : select_entries(table_, [](const Entry& other) {
           return other.kind() == Entry::UNIDENTIFIED || other.role() == Entry::FENCED;
         })) {
      end_attachment(table_, *entry);
    }
    table_.clear_is_locked();
    remove_outdated_readers(table_, context_.is_snapshot_deleted);
    table_.set_unlock_count(table_.unlock_count() + 1);
    table_.set_rollback_count_at_unlock(table_.rollback_count());
    return nullptr;
  }

 private:
  // A3 between the library and another client of its token, whose connections no gateway compares.
  Result<> check_library_conflict(const Entry& token, const Peer& peer) const {
    if (token.generation() == 0 || token.client() == to_integer(context_.client)) return {};
    // A gateway's client may reconnect at any time, unless it has sent a disconnect command.
    Liveness liveness = peer.is_library() ? Liveness::kAlive : Liveness::kAbsent;
    if (token.is_used_by_library()) liveness = context_.probe_client(ClientId{token.client()});
    if (liveness == Liveness::kAbsent) return {};
    if (liveness == Liveness::kUnknown) {
      return make_error(ErrorCode::kUnavailable, "the client of {} may have ended",
                        describe_attachment(token));
    }
    return refuse(
        "is in use as {1}; if that client has stopped, run `buddy volume attach {0} --name NAME "
        "--replace {2}`",
        describe_attachment(token), token.name());
  }

  // An unidentified peer may be any earlier client of the bare name.
  Outcome open_as_unidentified(const Peer& peer) {
    std::vector<Entry*> earlier = select_entries(table_, is_bare);
    if (is_bug_seeded("unidentified_peer_ignores_processes")) {
      std::erase_if(earlier, [](const Entry* entry) { return entry->has_process(); });
    }
    if (earlier.empty() && find_owner() == nullptr) return add_bare_client(peer, Entry::CANDIDATE);
    if (earlier.size() > 1 && is_bug_seeded("unidentified_peer_resumes_beside_a_process")) {
      std::erase_if(earlier, [](const Entry* entry) { return entry->has_process(); });
    }
    if (earlier.size() != 1 || find_by_role(table_, Entry::SUCCESSOR) != nullptr) return nullptr;
    Entry& entry = *earlier.front();
    const bool may_resume = entry.kind() == Entry::UNIDENTIFIED &&
                            entry.gateway() == peer.gateway() && entry.role() != Entry::READER;
    return may_resume ? start_generation(entry, peer, /*is_resume=*/true) : nullptr;
  }

  Outcome open_as_new_process(const Peer& peer) {
    if (const Entry* earlier = find_entry([&](const Entry& entry) {
          return entry.kind() == Entry::PROCESS &&
                 may_be_same_process(entry.process(), peer.process());
        })) {
      return refuse(
          "has the attachment {1}, which may be this process as seen from another pid namespace; "
          "use `buddy volume attach {0} --name NAME`",
          describe_attachment(*earlier));
    }
    // The process may be that reader, which the gateway could not identify earlier.
    const Entry* stale_reader = find_entry([](const Entry& entry) {
      return entry.kind() == Entry::UNIDENTIFIED && entry.role() == Entry::READER &&
             !is_bug_seeded("process_ignores_unidentified_reader");
    });
    const Entry* owner = find_owner();
    if (stale_reader == nullptr && owner == nullptr) return add_bare_client(peer, Entry::CANDIDATE);
    if (!peer.is_incoming() && !is_bug_seeded("any_process_takes_the_permit")) return nullptr;
    // QEMU would start as a destination with a read-only export.
    if (stale_reader != nullptr) {
      return refuse(
          "has the unidentified reader {1}; stop it, and run `buddy volume unlock {0} "
          "--force`",
          describe_attachment(*stale_reader));
    }
    if (const Entry* successor = find_by_role(table_, Entry::SUCCESSOR)) {
      return refuse(
          "is already migrating to {1}; if that has failed, run `buddy volume detach "
          "{0} {2} --if-successor`",
          describe_attachment(*successor), successor->name());
    }
    if (!may_add_successor() && !is_bug_seeded("successor_needs_no_permit")) {
      return refuse("is attached as {1}; run `buddy volume allow-handover {0}` before a migration",
                    describe_attachment(*owner));
    }
    revoke_permit(table_);
    return add_bare_client(peer, Entry::SUCCESSOR);
  }

  Outcome add_bare_client(const Peer& peer, Entry::Role role) {
    const Result<Entry*> entry =
        add_entry(peer.has_process() ? Entry::PROCESS : Entry::UNIDENTIFIED, role);
    RETURN_IF_ERROR(entry);
    if (role == Entry::CANDIDATE && is_bug_seeded("open_makes_a_writer")) {
      assign_writer(table_, **entry);
    }
    return start_generation(**entry, peer, /*is_resume=*/false);
  }

  // A3. The requests of the attachment's earlier connections fail from now on.
  const Entry* start_generation(Entry& entry, const Peer& peer, bool is_resume) {
    if (entry.generation() == 0 || !is_bug_seeded("reconnect_keeps_the_generation")) {
      entry.set_generation(table_.version());
    }
    entry.set_client(to_integer(context_.client));
    entry.clear_renewed_generation();
    entry.set_was_resumed(is_resume);
    entry.set_is_used_by_library(peer.is_library());
    entry.set_description(make_printable(peer.description()));
    if (!peer.gateway().empty()) entry.set_gateway(peer.gateway());
    entry.clear_process();
    if (peer.has_process()) *entry.mutable_process() = peer.process();
    return &entry;
  }

  // A token outlasts its client.
  void end_client(Entry& entry) {
    if (entry.kind() != Entry::TOKEN) return end_attachment(table_, entry);
    entry.clear_generation();
    entry.clear_renewed_generation();
    entry.clear_process();
    entry.clear_client();
    entry.clear_was_resumed();
    entry.clear_is_used_by_library();
    entry.clear_description();
  }

  static Result<> validate_attach(const Change::Attach& request) {
    RETURN_IF_ERROR(validate_attachment_name(request.name()));
    RETURN_IF_ERROR(validate_gateway_name(request.gateway()));
    const bool is_migration = !request.source_name().empty();
    if (int{request.is_shared()} + int{request.is_read_only()} + int{is_migration} <= 1) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "--shared, --read-only and --migrate-from exclude each other");
  }

  // A delayed request thus neither replaces nor succeeds a later attachment of the same name.
  Result<> clear_ended_references(Change::Attach& request) const {
    if (request.has_replaced_creation_version() &&
        !has_attachment(request.replaced_name(), request.replaced_creation_version())) {
      request.clear_replaced_name();
    }
    if (!request.has_source_creation_version() ||
        has_attachment(request.source_name(), request.source_creation_version())) {
      return {};
    }
    if (find_by_name(table_, request.name()) == nullptr) {
      return make_error(ErrorCode::kNotFound,
                        "the source {:?} of the migration of volume '{}' has ended",
                        request.source_name().substr(0, kMaxAttachmentNameBytes), volume_name_);
    }
    request.clear_source_name();
    return {};
  }

  bool has_attachment(const std::string& name, uint64_t creation_version) const {
    const Entry* entry = find_by_name(table_, name);
    return entry != nullptr && entry->creation_version() == creation_version;
  }

  bool has_ended_as_successor(const Change::Detach& request) const {
    if (!request.has_creation_version() && find_unfenced(request.name()) != nullptr) return false;
    return std::ranges::any_of(table_.ended_successors(), [&](const auto& ended) {
      return ended.name() == request.name() &&
             (!request.has_creation_version() ||
              ended.creation_version() == request.creation_version());
    });
  }

  Outcome repeat_attach(Entry& existing, const Change::Attach& request) {
    // A misspelled name must not return the export of the client that it was to replace.
    for (const std::string& name : {request.replaced_name(), request.source_name()}) {
      if (!name.empty() && !has_ended(name)) RETURN_IF_ERROR(get_by_name(name));
    }
    const Entry* source = find_unfenced(request.source_name());
    const bool is_source_current = source == nullptr || (source->role() == Entry::WRITER &&
                                                         existing.role() == Entry::SUCCESSOR);
    if ((existing.gateway() == request.gateway() || existing.is_preemptible()) &&
        existing.is_read_only() == request.is_read_only() &&
        existing.is_preemptible() == request.is_preemptible() &&
        (existing.role() == Entry::SHARED_WRITER) == request.is_shared() &&
        find_unfenced(request.replaced_name()) == nullptr && is_source_current) {
      if (existing.is_preemptible()) admit_gateway(existing, request.gateway());
      return &existing;
    }
    return make_error(
        ErrorCode::kAlreadyExists,
        "volume '{}' already has the attachment {} with other options; choose another "
        "name, or pass --replace {}",
        volume_name_, describe_attachment(existing), existing.name());
  }

  // CANDIDATE stands for a writer or a shared writer.
  Result<Entry::Role> select_token_role(const Change::Attach& request) {
    if (request.is_read_only()) return Entry::READER;
    if (request.source_name().empty()) {
      RETURN_IF_ERROR(demote_absent_libraries());
      const Entry* owner = find_owner();
      if (owner == nullptr || (request.is_shared() && owner->role() == Entry::SHARED_WRITER)) {
        return Entry::CANDIDATE;
      }
      return refuse_second_writer(*owner);
    }
    const Result<Entry*> source = get_by_name(request.source_name());
    RETURN_IF_ERROR(source);
    if ((*source)->role() == Entry::CANDIDATE) assign_writer(table_, **source);
    if ((*source)->role() != Entry::WRITER) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "attachment {} is not the writer of volume '{}', so it cannot migrate",
                        describe_attachment(**source), volume_name_);
    }
    if (const Entry* successor = find_by_role(table_, Entry::SUCCESSOR)) {
      return refuse("is already migrating to {1}; if that has failed, add --replace {2}",
                    describe_attachment(*successor), successor->name());
    }
    return Entry::SUCCESSOR;
  }

  Result<> demote_absent_libraries() {
    for (const Entry::Role role : {Entry::SUCCESSOR, Entry::WRITER}) {
      for (Entry* entry : select_by_role(table_, role)) {
        if (entry->kind() != Entry::LIBRARY) continue;
        const Liveness liveness = context_.probe_client(ClientId{entry->client()});
        if (liveness == Liveness::kAbsent) yield_to_new_clients(table_, *entry);
        if (liveness != Liveness::kUnknown) continue;
        return make_error(ErrorCode::kUnavailable, "attachment {} may have ended",
                          describe_attachment(*entry));
      }
    }
    return {};
  }

  Result<Entry*> add_entry(Entry::Kind kind, Entry::Role role) {
    if (table_.attachments_size() == kMaxAttachmentCount) {
      return refuse(
          "has the maximum of {1} attachments; read it as {0}+ro at a gateway with self-attach, "
          "or remove some with `buddy volume detach`, and fenced ones with `buddy volume unlock`",
          kMaxAttachmentCount);
    }
    Entry& entry = *table_.add_attachments();
    entry.set_name(fmt::format("{}:{}", get_kind_name(kind), table_.version()));
    entry.set_kind(kind);
    entry.set_role(role);
    return &entry;
  }

  bool may_add_successor() const {
    return table_.is_handover_allowed() && find_by_role(table_, Entry::SUCCESSOR) == nullptr;
  }

  // The writer or a shared writer.
  const Entry* find_owner() const {
    const Entry* writer = find_by_role(table_, Entry::WRITER);
    return writer != nullptr ? writer : find_by_role(table_, Entry::SHARED_WRITER);
  }

  // A migration's source can end at any time, and a command may be repeated. A name that has not
  // existed lately is an error, because the operator would take a misspelled one for fenced.
  bool has_ended(const std::string& name) const {
    return find_by_name(table_, name) == nullptr &&
           std::ranges::count(table_.ended_names(), name) != 0;
  }

  const Entry* find_unfenced(const std::string& name) const {
    const Entry* entry = find_by_name(table_, name);
    return entry != nullptr && entry->role() != Entry::FENCED ? entry : nullptr;
  }

  Entry* find_process(const proto::ProcessIdentity& process) {
    return find_entry([&](const Entry& entry) {
      return entry.kind() == Entry::PROCESS && is_same_process(entry.process(), process);
    });
  }

  template <typename Predicate>
  Entry* find_entry(Predicate predicate) {
    const std::vector<Entry*> entries = select_entries(table_, predicate);
    return entries.empty() ? nullptr : entries.front();
  }

  Result<Entry*> get_by_name(const std::string& name) {
    if (Entry* entry = find_entry([&](const Entry& other) { return other.name() == name; })) {
      return entry;
    }
    return make_error(ErrorCode::kNotFound,
                      "volume '{0}' has no attachment {1:?}; `buddy volume show {0}` lists them",
                      volume_name_, name.substr(0, 2 * kMaxAttachmentNameBytes));
  }

  tl::unexpected<Error> refuse_second_writer(const Entry& owner) const {
    return refuse(
        "is attached as {1}; detach that, or run `buddy volume attach {0} --name NAME` "
        "with --replace {2} or {3}",
        describe_attachment(owner), owner.name(),
        owner.role() == Entry::WRITER ? "--migrate-from " + owner.name() : "--shared");
  }

  // `predicate` follows the volume as the subject, and has its name as argument 0.
  template <typename... Arguments>
  tl::unexpected<Error> refuse(fmt::format_string<const std::string&, Arguments...> predicate,
                               Arguments&&... arguments) const {
    return make_error(ErrorCode::kAttachedElsewhere, "volume '{}' {}", volume_name_,
                      fmt::format(predicate, volume_name_, std::forward<Arguments>(arguments)...));
  }

  proto::AttachmentTable& table_;
  const std::string& volume_name_;
  const ChangeContext& context_;
};

}  // namespace

Outcome apply_change(proto::AttachmentTable& table, const Change& change,
                     const ChangeContext& context) {
  ChangeRules rules(table, change.volume_name(), context);
  switch (change.kind_case()) {
    case Change::kInspect:
      return rules.inspect(change.inspect());
    case Change::kOpenToken:
      return rules.open_token(change.open_token());
    case Change::kOpenName:
      return rules.open_name(change.open_name());
    case Change::kOpenLibrary:
      return rules.open_library(change.open_library());
    case Change::kRenew:
      return rules.renew(change.renew());
    case Change::kRelease:
      return rules.release(change.release());
    case Change::kReportExit:
      return rules.report_exit(change.report_exit());
    case Change::kAttach:
      return rules.attach(change.attach());
    case Change::kDetach:
      return rules.detach(change.detach());
    case Change::kDetachGateway:
      return rules.detach_gateway(change.detach_gateway());
    case Change::kAllowHandover:
      return rules.allow_handover(change.allow_handover());
    case Change::kRevokeHandover:
      return rules.revoke_handover();
    case Change::kUnlock:
      return rules.unlock();
    case Change::kClaimFormer:
      return rules.claim_former(change.claim_former());
    case Change::KIND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "the server does not know this attachment change");
}

}  // namespace buddy
