#include "replication/role/client_table.h"

#include <algorithm>

namespace buddy {
namespace {

bool may_write(const ClientRecord& record, uint64_t volume_owner) {
  return record.state == ClientState::kOpen && record.is_current(volume_owner);
}

}  // namespace

static_assert((kMaxClientRecords - ClientTable::kMaxSessionCount - 1) * sizeof(ClientRecord) >=
              ClientKeySet::kMaxEncodedBytes);

ClientTable::ClientTable(const std::string& encoded)
    : records_(decode_client_records(std::as_bytes(std::span(encoded)))) {
  const auto separator = std::ranges::find(records_, ClientState::kAbsent, &ClientRecord::state);
  records_.erase(separator, records_.end());
  evicted_keys_.insert_encoded_keys(
      std::string_view(encoded).substr(records_.size() * sizeof(ClientRecord)));
}

std::string ClientTable::encode_records() const {
  const ByteSpan bytes = std::as_bytes(std::span(records_));
  std::string encoded(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const std::string keys = evicted_keys_.encode_keys();
  if (keys.empty()) return encoded;
  constexpr size_t kRecordBytes = sizeof(ClientRecord);
  encoded.append(kRecordBytes, '\0').append(keys);
  encoded.resize((encoded.size() + kRecordBytes - 1) / kRecordBytes * kRecordBytes);
  return encoded;
}

std::string ClientTable::encode_all_keys() const {
  ClientKeySet keys = evicted_keys_;
  for (const ClientRecord& record : records_) keys.insert_key(record.key);
  return keys.encode_keys();
}

std::vector<ClientRecord> ClientTable::list_records(ClientKey key) const {
  std::vector<ClientRecord> records = records_;
  std::erase_if(records, [key](const ClientRecord& record) {
    return record.key != key &&
           (get_client_kind(key) == ClientKind::kTag || record.origin.boot_hash == 0);
  });
  if (evicted_keys_.contains_key(key)) {
    records.push_back({.key = key, .state = ClientState::kEvicted});
  }
  return records;
}

std::vector<ClientRecord> ClientTable::list_anonymous_records() const {
  std::vector<ClientRecord> records = records_;
  std::erase_if(records, [](const ClientRecord& record) {
    return get_client_kind(record.key) != ClientKind::kAnonymous;
  });
  return records;
}

std::optional<ClientKey> ClientTable::find_client_key(uint64_t owner) const {
  const auto found = std::ranges::find(
      records_, owner, [](const ClientRecord& record) { return record.claim.owner; });
  if (found == records_.end() || get_client_kind(found->key) == ClientKind::kAnonymous) return {};
  return found->key;
}

bool ClientTable::has_possible_writer(uint64_t volume_owner) const {
  return std::ranges::any_of(records_, [volume_owner](const ClientRecord& record) {
    return may_write(record, volume_owner);
  });
}

bool ClientTable::has_moved_owner(uint64_t volume_owner, bool includes_standbys) const {
  const std::optional<ClientKey> key = find_client_key(volume_owner);
  return std::ranges::any_of(records_, [&](const ClientRecord& record) {
    return record.key == key && record.claim.owner != volume_owner &&
           (includes_standbys || !record.claim.is_under_permit()) &&
           may_write(record, volume_owner);
  });
}

void ClientTable::update_record(const ClientRecord& update, uint64_t volume_owner) {
  const auto found = std::ranges::find_if(
      records_, [&](const ClientRecord& record) { return record.is_same_session(update); });
  const ClientState state =
      update.state == ClientState::kReopened ? ClientState::kOpen : update.state;
  if (found != records_.end()) {
    found->state = state;
    if (state == ClientState::kAbsent) records_.erase(found);
    return;
  }
  if (state != ClientState::kOpen ||
      (update.state == ClientState::kReopened && !update.is_current(volume_owner))) {
    return;
  }
  if (records_.size() >= kMaxSessionCount) evict_record(volume_owner);
  records_.emplace_back(update).state = state;
  // A session of a shared export may start under a claim that has attached already.
  records_.back().has_written |= update.claim.owner == volume_owner ? 1 : 0;
}

void ClientTable::record_attach(uint64_t volume_owner) {
  std::vector<ClientKey> continued_keys;
  for (ClientRecord& record : records_) {
    if (record.claim.owner != volume_owner) continue;
    record.has_written = 1;
    if (get_client_kind(record.key) != ClientKind::kAnonymous) continued_keys.push_back(record.key);
  }
  std::erase_if(records_, [&](const ClientRecord& record) {
    return !record.claim.is_current(volume_owner) &&
           std::ranges::find(continued_keys, record.key) != continued_keys.end();
  });
}

void ClientTable::remove_fenced_sessions(const std::vector<ClientRecord>& sessions,
                                         uint64_t volume_owner) {
  for (const ClientRecord& session : sessions) {
    std::erase_if(records_, [&](const ClientRecord& record) {
      return record.is_same_session(session) && !record.is_current(volume_owner);
    });
  }
}

void ClientTable::remove_fenced_records(uint64_t volume_owner) {
  std::erase_if(records_,
                [&](const ClientRecord& record) { return !record.is_current(volume_owner); });
  evicted_keys_ = ClientKeySet();
}

void ClientTable::evict_record(uint64_t volume_owner) {
  const auto has_written = [](const ClientRecord& record) { return record.has_written != 0; };
  const size_t writer_count = std::ranges::count_if(records_, has_written);
  const bool should_evict_writer = writer_count > kMaxSessionCount / 2;
  const auto victim = std::ranges::min_element(records_, {}, [&](const ClientRecord& record) {
    return std::tuple(has_written(record) != should_evict_writer, record.is_current(volume_owner),
                      get_client_kind(record.key));
  });
  evicted_keys_.insert_key(victim->key);
  records_.erase(victim);
}

}  // namespace buddy
