#pragma once

// The JSON form of etcd's v3 API. Keys and values are base64, 64-bit integers are strings, and
// false or empty fields are omitted.

#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "etcd/client/https.h"

namespace buddy {

using Json = nlohmann::json;

struct KeyValue {
  std::string key;
  std::string value;

  bool operator==(const KeyValue&) const = default;
};

// The operations of a transaction. An empty `end_key` selects `key` alone.
Json make_range_operation(std::string_view key, std::string_view end_key = {});
Json make_put_operation(std::string_view key, std::string_view value);
Json make_delete_operation(std::string_view key, std::string_view end_key);

// Changes nothing, but makes etcd order the transaction through Raft. A read-only transaction can
// be stale after a member was paused (etcd-io/etcd#20418).
Json make_barrier_operation();
// Makes a range operation read the member's own database, without asking the leader.
Json make_serializable(Json range_operation);

// Holds if `key` has `value`; for an empty `value`, if `key` does not exist.
Json make_comparison(std::string_view key, std::string_view value);

struct TransactionResult {
  bool has_succeeded = false;
  uint64_t revision = 0;
  // For each operation of the branch that ran; empty except for ranges.
  std::vector<std::vector<KeyValue>> ranges;
  size_t address_index = 0;  // Of the member that answered.
};

struct CallTiming {
  Duration timeout;
  Duration hedge_interval;
};

// The call may be applied several times.
Result<Json> call_etcd(HttpsClient& client, const std::string& method, const Json& request,
                       CallTiming timing);
Result<TransactionResult> run_transaction(HttpsClient& client, const Json& transaction,
                                          CallTiming timing,
                                          const std::set<size_t>& excluded_indexes = {});

// The member's database file, as it would send it to a joining member.
Result<std::string> download_database(HttpsClient& client, Duration timeout);

struct MemberStatus {
  std::string version;
  std::vector<std::string> errors;  // Alarms, and the lack of a leader or of a vote.
  uint64_t cluster_identifier = 0;
  uint64_t identifier = 0;
  uint64_t leader = 0;  // The leader's identifier, or 0.
  uint64_t term = 0;
  uint64_t commit_index = 0;
  uint64_t applied_index = 0;
  uint64_t database_bytes = 0;
};

Result<MemberStatus> fetch_member_status(HttpsClient& client, CallTiming timing);

// The identifiers of the members to which this one has a link. It notices a cut within 5 s.
Result<std::set<uint64_t>> fetch_linked_members(HttpsClient& client, CallTiming timing);

// `leader_client` connects to the current leader.
Result<> transfer_leadership(HttpsClient& leader_client, uint64_t successor, CallTiming timing);

// Sends `candidate` the Raft message with which `leader` would transfer its leadership, so that it
// campaigns at once. A member in a later term ignores it. `peer_client` connects to the candidate's
// peer port, because the client API can transfer leadership only through a working leader.
Result<> start_election(HttpsClient& peer_client, const MemberStatus& leader, uint64_t candidate,
                        CallTiming timing);

struct ListedMember {
  uint64_t identifier = 0;
  std::string name;            // Empty for an added member until it has started.
  std::string client_address;  // Empty until the member has started.
  std::vector<std::string> peer_addresses;
  bool is_learner = false;  // It receives the log, but counts in no majority.
};

size_t count_voters(const std::vector<ListedMember>& members);

std::string make_member_url(const std::string& address);
// `method` is "list", "add", "promote", "update" or "remove". Returns the resulting members.
Result<std::vector<ListedMember>> call_membership(HttpsClient& client, const std::string& method,
                                                  const Json& request, CallTiming timing,
                                                  const std::set<size_t>& excluded_indexes = {});

}  // namespace buddy
