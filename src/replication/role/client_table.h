#pragma once

#include <string>
#include <vector>

#include "rpc/client_record.h"

namespace buddy {

// Reads and changes Attachment::client_records. The records are ordered by their insertion.
class ClientTable {
 public:
  explicit ClientTable(const std::string& encoded = {})
      : records_(decode_client_records(std::as_bytes(std::span(encoded)))) {}

  std::string encode_records() const;
  std::vector<ClientRecord> list_records(ClientKey key) const;
  // `volume_owner` is Attachment::owner, here and below.
  bool has_possible_writer(uint64_t volume_owner) const;

  // Inserts, changes or removes the session's record, as its state says.
  void update_record(const ClientRecord& update, uint64_t volume_owner);
  // `volume_owner` has attached. That replaces the fenced sessions of the same tag or process,
  // because their client has continued in this one.
  void record_attach(uint64_t volume_owner);
  void remove_fenced_records(uint64_t volume_owner);

 private:
  // Sessions that have written and those that have not are each sure of half the table. Within
  // either, the victim is the oldest of the first ClientKind, and preferably can no longer write.
  void evict_record(uint64_t volume_owner);

  std::vector<ClientRecord> records_;
};

}  // namespace buddy
