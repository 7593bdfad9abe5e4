#include "etcd/client/confirming_client.h"

#include <algorithm>
#include <utility>

#include "etcd/client/log_layout.h"

namespace buddy {

Result<TransactionResult> ConfirmingClient::confirm_answer(TransactionResult candidate,
                                                           const std::vector<Json>& reads,
                                                           const Comparator& compare,
                                                           CallTiming timing) {
  const auto deadline = std::chrono::steady_clock::now() + timing.timeout;
  const auto get_remaining_timing = [&] {
    return CallTiming{deadline - std::chrono::steady_clock::now(), timing.hedge_interval};
  };
  if (client_->get_address_count() == 1 ||
      (is_witness_missing_ && is_only_member(candidate.address_index, timing))) {
    return candidate;
  }
  std::vector<Json> local_reads(reads.size());
  std::ranges::transform(reads, local_reads.begin(), make_serializable);

  // A witness has usually applied the entry already, so the first read does without the leader.
  bool is_linearizable = false;
  std::set<size_t> excluded_indexes = {candidate.address_index};
  while (excluded_indexes.size() < client_->get_address_count()) {
    Result<TransactionResult> witness =
        run_transaction(*client_, {{"success", is_linearizable ? reads : local_reads}},
                        get_remaining_timing(), excluded_indexes);
    is_witness_missing_ = !witness;
    if (!witness) {
      if (is_only_member(candidate.address_index, get_remaining_timing())) return candidate;
      return make_error(witness.error().code, "no second member confirms the answer: {}",
                        witness.error().message);
    }
    const Comparison comparison =
        decode_log_values(*witness) ? compare(candidate, *witness) : Comparison::kDiffers;
    if (comparison == Comparison::kConfirms) return candidate;
    if (comparison == Comparison::kSupersedes) {
      candidate = std::move(*witness);
      excluded_indexes = {candidate.address_index};
    } else if (std::exchange(is_linearizable, true)) {
      excluded_indexes.insert(witness->address_index);
    }
  }
  client_->switch_address();
  return make_error(ErrorCode::kUnavailable,
                    "every other etcd member contradicts the one at endpoint index {}",
                    candidate.address_index);
}

bool ConfirmingClient::is_only_member(size_t address_index, CallTiming timing) {
  std::set<size_t> other_indexes;
  for (size_t index = 0; index < client_->get_address_count(); ++index) {
    if (index != address_index) other_indexes.insert(index);
  }
  const auto members = call_membership(*client_, "list", Json::object(), timing, other_indexes);
  return members && count_voters(*members) == 1;
}

}  // namespace buddy
