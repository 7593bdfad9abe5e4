#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rpc/client_key_set.h"

namespace buddy {

// Reads and changes Attachment::client_records. The records are ordered by their insertion. The
// keys of evicted records, if any, follow an empty record and are padded to a record's size.
// That record's is_read_only shows that the table has had no space for a session that may read.
class ClientTable {
 public:
  static constexpr size_t kMaxSessionCount = 256;

  explicit ClientTable(const std::string& encoded = {});

  std::string encode_records() const;
  // The ClientKeySet of every client, evicted or not.
  std::string encode_all_keys() const;
  // Those that may be this client's: the ones with `key` and, unless it is a tag, with an origin.
  std::vector<ClientRecord> list_records(ClientKey key) const;
  std::vector<ClientRecord> list_anonymous_records() const;
  // The tag or process of the first session whose claim has `owner`. Empty if it is anonymous.
  std::optional<ClientKey> find_client_key(uint64_t owner) const;
  // `volume_owner` is Attachment::owner, here and below.
  bool has_possible_writer(uint64_t volume_owner) const;
  // A reader is a session that has not written, so no other client's write fences it.
  bool has_open_reader() const;
  // Also counts the readers that may reconnect, and those for which the table had no space.
  bool has_possible_reader() const;
  // Whether the owner's tag or process has a later session, which may write.
  bool has_moved_owner(uint64_t volume_owner, bool includes_standbys) const;

  // Inserts, changes or removes the session's record, as its state says.
  void update_record(const ClientRecord& update, uint64_t volume_owner);
  // `volume_owner` has attached. That replaces the fenced sessions of the same tag or process,
  // because their client has continued in this one. Its readers remain, as read-only.
  void record_attach(uint64_t volume_owner);
  // No reader counts any longer, until it reconnects.
  void abandon_readers();
  void insert_evicted_keys(std::string_view encoded) { evicted_keys_.insert_encoded_keys(encoded); }
  // Removes the fenced records among those of `sessions`.
  void remove_fenced_sessions(const std::vector<ClientRecord>& sessions, uint64_t volume_owner);
  // Also forgets the readers that cannot write, and the evicted keys.
  void remove_fenced_records(uint64_t volume_owner);

 private:
  // A read-only record is evicted first, leaves no key, and displaces no other kind of record.
  void insert_record(const ClientRecord& record, uint64_t volume_owner);
  // Sessions that have written and those that have not are each sure of half the table. Within
  // either, the victim is the oldest of the first ClientKind, and preferably can no longer write.
  void evict_record(uint64_t volume_owner);

  std::vector<ClientRecord> records_;
  ClientKeySet evicted_keys_;
  bool has_evicted_reader_ = false;
};

}  // namespace buddy
