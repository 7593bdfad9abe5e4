#pragma once

// Raft agrees on transactions, but each member evaluates them against its own database. A member
// whose database is damaged can report a success that no other member has, and serve its records.
// So an answer counts only once a second member has confirmed it.

#include <chrono>
#include <functional>
#include <memory>

#include "etcd/client/etcd_api.h"

namespace buddy {

// How the answer of a second member, the witness, relates to the candidate answer.
enum class Comparison {
  kConfirms,
  // The witness lags, or one of the two is wrong.
  kDiffers,
  // The witness has more. Its answer becomes the candidate, and needs a witness in turn.
  kSupersedes,
};

class ConfirmingClient {
 public:
  using Comparator = std::function<Comparison(const TransactionResult& candidate,
                                              const TransactionResult& witness)>;

  explicit ConfirmingClient(std::unique_ptr<HttpsClient> client) : client_(std::move(client)) {}

  HttpsClient& get_https_client() { return *client_; }

  // Runs the range operations `reads` on other members than the one that answered `candidate`.
  // Returns the first candidate that a witness confirms, or that comes from etcd's only member.
  // The values of `candidate`, and those that `compare` receives, are decoded.
  Result<TransactionResult> confirm_answer(TransactionResult candidate,
                                           const std::vector<Json>& reads,
                                           const Comparator& compare, CallTiming timing);

 private:
  bool is_only_member(size_t address_index, CallTiming timing);

  std::unique_ptr<HttpsClient> client_;
  // Until a witness answers again, each call first asks whether etcd has only one member.
  bool is_witness_missing_ = false;
};

}  // namespace buddy
