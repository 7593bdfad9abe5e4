#include "replication/role/client_table.h"

#include <algorithm>

namespace buddy {
namespace {

bool may_write(const ClientRecord& record, uint64_t volume_owner) {
  return record.state == ClientState::kOpen && record.is_current(volume_owner);
}

bool is_reader(const ClientRecord& record) {
  return record.has_written == 0 &&
         (record.state == ClientState::kOpen || record.state == ClientState::kDisconnected);
}

bool is_read_only(const ClientRecord& record) {
  return record.is_read_only != 0;
}

}  // namespace

static_assert((kMaxClientRecords - ClientTable::kMaxSessionCount - 1) * sizeof(ClientRecord) >=
              ClientKeySet::kMaxEncodedBytes);

ClientTable::ClientTable(const std::string& encoded)
    : records_(decode_client_records(std::as_bytes(std::span(encoded)))) {
  const auto separator = std::ranges::find(records_, ClientState::kAbsent, &ClientRecord::state);
  if (separator == records_.end()) return;
  has_evicted_reader_ = is_read_only(*separator);
  records_.erase(separator, records_.end());
  evicted_keys_.insert_encoded_keys(
      std::string_view(encoded).substr((records_.size() + 1) * sizeof(ClientRecord)));
}

std::string ClientTable::encode_records() const {
  const ByteSpan bytes = std::as_bytes(std::span(records_));
  std::string encoded(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const std::string keys = evicted_keys_.encode_keys();
  if (keys.empty() && !has_evicted_reader_) return encoded;
  constexpr size_t kRecordBytes = sizeof(ClientRecord);
  const ClientRecord separator{.is_read_only = has_evicted_reader_ ? 1U : 0U};
  encoded.append(reinterpret_cast<const char*>(&separator), kRecordBytes).append(keys);
  encoded.resize((encoded.size() + kRecordBytes - 1) / kRecordBytes * kRecordBytes);
  return encoded;
}

std::string ClientTable::encode_all_keys() const {
  ClientKeySet keys = evicted_keys_;
  for (const ClientRecord& record : records_) {
    if (!is_read_only(record)) keys.insert_key(record.key);
  }
  return keys.encode_keys();
}

std::vector<ClientRecord> ClientTable::list_records(ClientKey key) const {
  std::vector<ClientRecord> records = records_;
  std::erase_if(records, is_read_only);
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
  const auto found = std::ranges::find_if(records_, [owner](const ClientRecord& record) {
    return record.claim.owner == owner && !is_read_only(record);
  });
  if (found == records_.end() || get_client_kind(found->key) == ClientKind::kAnonymous) return {};
  return found->key;
}

bool ClientTable::has_possible_writer(uint64_t volume_owner) const {
  return std::ranges::any_of(records_, [volume_owner](const ClientRecord& record) {
    return may_write(record, volume_owner);
  });
}

bool ClientTable::has_open_reader() const {
  return std::ranges::any_of(records_, [](const ClientRecord& record) {
    return is_reader(record) && record.state == ClientState::kOpen;
  });
}

bool ClientTable::has_possible_reader() const {
  return has_evicted_reader_ || std::ranges::any_of(records_, is_reader);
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
    if (state != ClientState::kDisconnected || found->state == ClientState::kOpen) {
      found->state = state;
    }
    if (state == ClientState::kAbsent || (is_read_only(*found) && !is_reader(*found))) {
      records_.erase(found);
    }
    return;
  }
  if (state != ClientState::kOpen) return;
  ClientRecord record = update;
  record.state = state;
  if (update.state == ClientState::kReopened && !update.is_current(volume_owner)) {
    if (!is_reader(record)) return;
    record.is_read_only = 1;
  }
  // A session of a shared export may start under a claim that has attached already.
  if (record.claim.owner == volume_owner && !is_read_only(record)) record.has_written = 1;
  insert_record(record, volume_owner);
}

void ClientTable::record_attach(uint64_t volume_owner) {
  std::vector<ClientKey> continued_keys;
  for (ClientRecord& record : records_) {
    if (record.claim.owner != volume_owner || is_read_only(record)) continue;
    record.has_written = 1;
    if (get_client_kind(record.key) != ClientKind::kAnonymous) continued_keys.push_back(record.key);
  }
  const auto is_replaced = [&](const ClientRecord& record) {
    return !is_read_only(record) && !record.claim.is_current(volume_owner) &&
           std::ranges::find(continued_keys, record.key) != continued_keys.end();
  };
  for (ClientRecord& record : records_) {
    if (!is_replaced(record) || !is_reader(record)) continue;
    record.is_read_only = 1;
    // The client has probably left that gateway, which may never return to remove the record.
    record.state = ClientState::kDisconnected;
  }
  std::erase_if(records_, is_replaced);
}

void ClientTable::abandon_readers() {
  std::erase_if(records_, is_read_only);
  for (ClientRecord& record : records_) {
    if (is_reader(record)) record.state = ClientState::kAbandoned;
  }
  has_evicted_reader_ = false;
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
  has_evicted_reader_ = false;
}

void ClientTable::insert_record(const ClientRecord& record, uint64_t volume_owner) {
  if (records_.size() >= kMaxSessionCount && !is_read_only(record) &&
      std::ranges::none_of(records_, is_read_only)) {
    evict_record(volume_owner);
  }
  records_.push_back(record);
  const auto victim = std::ranges::find_if(records_, is_read_only);
  if (records_.size() <= kMaxSessionCount || victim == records_.end()) return;
  records_.erase(victim);
  has_evicted_reader_ = true;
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
  has_evicted_reader_ |= is_reader(*victim);
  records_.erase(victim);
}

}  // namespace buddy
