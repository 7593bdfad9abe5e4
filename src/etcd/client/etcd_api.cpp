#include "etcd/client/etcd_api.h"

#include <algorithm>

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/unknown_field_set.h>
#include <openssl/evp.h>

namespace buddy {
namespace {

constexpr std::string_view kScheme = "https://";

std::string encode_base64(std::string_view bytes) {
  std::string text(4 * divide_rounding_up(bytes.size(), 3), '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

std::string decode_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  const int padded_size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                          reinterpret_cast<const unsigned char*>(text.data()),
                                          static_cast<int>(text.size()));
  const int size = padded_size - text.ends_with("=") - text.ends_with("==");
  if (size < 0) throw std::invalid_argument("invalid base64");
  bytes.resize(size);
  return bytes;
}

Json make_key_range(std::string_view key, std::string_view end_key) {
  return {{"key", encode_base64(key)}, {"range_end", encode_base64(end_key)}};
}

// Throws if the response is malformed.
TransactionResult parse_transaction(Json& response, const Json& transaction) {
  TransactionResult result{
      .has_succeeded = response.value("succeeded", false),
      .revision = std::stoull(response.at("header").at("revision").get<std::string>())};
  result.ranges.resize(transaction.at(result.has_succeeded ? "success" : "failure").size());
  for (size_t index = 0; index < result.ranges.size(); ++index) {
    for (const Json& entry : response.at("responses").at(index)["response_range"]["kvs"]) {
      result.ranges[index].push_back(
          {decode_base64(entry.at("key")), decode_base64(entry.value("value", ""))});
    }
  }
  return result;
}

// Throws if the response is malformed.
std::vector<ListedMember> parse_members(Json& response) {
  std::vector<ListedMember> members;
  for (Json& entry : response.at("members")) {
    ListedMember& member = members.emplace_back(
        ListedMember{std::stoull(entry.at("ID").get<std::string>()), entry.value("name", "")});
    member.is_learner = entry.value("isLearner", false);
    for (const std::string url : entry["clientURLs"])
      member.client_address = url.substr(kScheme.size());
    for (const std::string url : entry.at("peerURLs")) {
      member.peer_addresses.push_back(url.substr(kScheme.size()));
    }
  }
  return members;
}

// Throws if the response is malformed.
MemberStatus parse_status(const Json& response) {
  const auto parse_integer = [](const Json& object, const char* key) {
    return std::stoull(object.value(key, "0"));
  };
  auto errors = response.value("errors", std::vector<std::string>());
  if (response.value("isLearner", false)) {
    errors.emplace_back("it has no vote until it has caught up: restart it if that persists");
  }
  return {.version = response.at("version"),
          .errors = std::move(errors),
          .cluster_identifier = parse_integer(response.at("header"), "cluster_id"),
          .identifier = parse_integer(response.at("header"), "member_id"),
          .leader = parse_integer(response, "leader"),
          .term = parse_integer(response, "raftTerm"),
          .commit_index = parse_integer(response, "raftIndex"),
          .applied_index = parse_integer(response, "raftAppliedIndex"),
          .database_bytes = parse_integer(response, "dbSize")};
}

// `parse` may throw.
template <typename Parse>
Result<std::invoke_result_t<Parse, Json&>> parse_response(Result<Json> response, Parse parse) {
  RETURN_IF_ERROR(response);
  try {
    return parse(*response);
  } catch (const std::exception& error) {
    return make_error(ErrorCode::kProtocolViolation, "malformed answer from etcd: {}",
                      error.what());
  }
}

Result<HttpsResponse> send_call(HttpsClient& client, const std::string& method, const Json& request,
                                CallTiming timing, const std::set<size_t>& excluded_indexes = {}) {
  return client.send_request({.target = "/v3/" + method,
                              .body = request.dump(),
                              .timeout = timing.timeout,
                              .hedge_interval = timing.hedge_interval,
                              .excluded_indexes = excluded_indexes});
}

Result<Json> parse_body(const Result<HttpsResponse>& response, const std::string& method) {
  if (!response) return make_error(response.error().code, "etcd: {}", response.error().message);
  Json body = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (!body.is_object()) {
    return make_error(ErrorCode::kProtocolViolation, "etcd's answer to {} is not JSON", method);
  }
  return body;
}

}  // namespace

Json make_range_operation(std::string_view key, std::string_view end_key) {
  return {{"request_range", make_key_range(key, end_key)}};
}

Json make_put_operation(std::string_view key, std::string_view value) {
  return {{"request_put", {{"key", encode_base64(key)}, {"value", encode_base64(value)}}}};
}

Json make_delete_operation(std::string_view key, std::string_view end_key) {
  return {{"request_delete_range", make_key_range(key, end_key)}};
}

Json make_barrier_operation() {
  return make_delete_operation("buddy/v1/barrier", {});
}

Json make_serializable(Json range_operation) {
  range_operation.at("request_range")["serializable"] = true;
  return range_operation;
}

Json make_comparison(std::string_view key, std::string_view value) {
  if (value.empty()) return {{"key", encode_base64(key)}, {"target", "VERSION"}, {"version", "0"}};
  return {{"key", encode_base64(key)}, {"target", "VALUE"}, {"value", encode_base64(value)}};
}

Result<Json> call_etcd(HttpsClient& client, const std::string& method, const Json& request,
                       CallTiming timing) {
  return parse_body(send_call(client, method, request, timing), method);
}

Result<TransactionResult> run_transaction(HttpsClient& client, const Json& transaction,
                                          CallTiming timing,
                                          const std::set<size_t>& excluded_indexes) {
  const auto response = send_call(client, "kv/txn", transaction, timing, excluded_indexes);
  return parse_response(parse_body(response, "kv/txn"), [&](Json& body) {
    TransactionResult result = parse_transaction(body, transaction);
    result.address_index = response->address_index;
    return result;
  });
}

Result<std::string> download_database(HttpsClient& client, Duration timeout) {
  const auto response = client.send_request({.target = "/v3/maintenance/snapshot",
                                             .body = "{}",
                                             .timeout = timeout,
                                             .hedge_interval = timeout,
                                             .max_response_bytes = INT64_MAX});
  RETURN_IF_ERROR(response);
  // Each line is one message of a stream. One that breaks off ends with an error in place of a
  // result.
  std::string database;
  for (std::string_view rest = response->body; !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(rest.size(), line.size() + 1));
    const Result<std::string> part = parse_response(
        Json::parse(line, nullptr, /*allow_exceptions=*/false),
        [](Json& message) { return decode_base64(message.at("result").at("blob")); });
    RETURN_IF_ERROR(part);
    database += *part;
  }
  return database;
}

Result<std::set<uint64_t>> fetch_linked_members(HttpsClient& client, CallTiming timing) {
  const auto response = client.send_request(
      {.target = "/metrics", .timeout = timing.timeout, .hedge_interval = timing.hedge_interval});
  RETURN_IF_ERROR(response);
  std::set<uint64_t> members;
  // Such as: etcd_network_active_peers{Local="7339c4e5e833c029",Remote="729934363faa4a24"} 1
  for (const absl::string_view line : absl::StrSplit(response->body, '\n')) {
    if (!absl::StartsWith(line, "etcd_network_active_peers{")) continue;
    const std::vector<absl::string_view> parts = absl::StrSplit(line, '"');
    uint64_t member = 0;
    if (parts.size() == 5 && parts[4] == "} 1" && absl::SimpleHexAtoi(parts[3], &member))
      members.insert(member);
  }
  return members;
}

Result<> transfer_leadership(HttpsClient& leader_client, uint64_t successor, CallTiming timing) {
  RETURN_IF_ERROR(call_etcd(leader_client, "maintenance/transfer-leadership",
                            {{"targetID", std::to_string(successor)}}, timing));
  return {};
}

Result<MemberStatus> fetch_member_status(HttpsClient& client, CallTiming timing) {
  return parse_response(call_etcd(client, "maintenance/status", Json::object(), timing),
                        parse_status);
}

Result<> start_election(HttpsClient& peer_client, const MemberStatus& leader, uint64_t candidate,
                        CallTiming timing) {
  constexpr uint64_t kTimeoutNowType = 14;
  constexpr unsigned kStatusNoContent = 204;
  // The first fields of raftpb.Message are the type, the recipient, the sender and the term.
  google::protobuf::UnknownFieldSet message;
  for (const uint64_t value : {kTimeoutNowType, candidate, leader.identifier, leader.term}) {
    message.AddVarint(message.field_count() + 1, value);
  }
  HttpRequest request{
      .target = "/raft",
      .timeout = timing.timeout,
      .hedge_interval = timing.hedge_interval,
      .requires_status_ok = false,
      .headers = {{"X-Etcd-Cluster-ID", fmt::format("{:x}", leader.cluster_identifier)},
                  {"X-Server-Version", leader.version}}};
  message.SerializeToString(&request.body);
  const Result<HttpsResponse> response = peer_client.send_request(request);
  RETURN_IF_ERROR(response);
  if (response->status == kStatusNoContent) return {};
  return make_error(ErrorCode::kProtocolViolation, "etcd answers a Raft message with status {}",
                    response->status);
}

std::string make_member_url(const std::string& address) {
  return std::string(kScheme) + address;
}

size_t count_voters(const std::vector<ListedMember>& members) {
  return std::ranges::count(members, false, &ListedMember::is_learner);
}

Result<std::vector<ListedMember>> call_membership(HttpsClient& client, const std::string& method,
                                                  const Json& request, CallTiming timing,
                                                  const std::set<size_t>& excluded_indexes) {
  const std::string path = "cluster/member/" + method;
  return parse_response(
      parse_body(send_call(client, path, request, timing, excluded_indexes), path), parse_members);
}

}  // namespace buddy
