// Applies a control record to a small cluster. If the state machine accepts it, the state must
// survive a snapshot, which is how a backup reaches a restore.

#include "common/check.h"
#include "control/state/snapshot.h"
#include "control/testing/sample_log.h"

namespace buddy::control_testing {
namespace {

void apply_input(std::string_view input) {
  static const std::string initial_snapshot = encode_snapshot(apply_sample_log().get_state());
  const google::protobuf::LogSilencer silencer;  // It reports each invalid string.
  static_cast<void>(load_snapshot(input));
  proto::LogRecord record;
  if (!record.ParseFromArray(input.data(), static_cast<int>(input.size()))) return;
  StateMachine machine = load_snapshot(initial_snapshot).value();
  // The fuzzer could not guess these.
  record.set_format_version(kLogFormatVersion);
  record.set_term(machine.get_state().term + (record.has_takeover() ? 1 : 0));
  record.set_previous_nonce(get_log_position(machine.get_state()).term_nonce());
  if (!machine.apply_record(record)) return;

  const Result<StateMachine> loaded = load_snapshot(encode_snapshot(machine.get_state()));
  CHECK(loaded);
  for (const auto& [id, volume] : machine.get_state().volumes) {
    // A snapshot omits what a restore has yet to record.
    CHECK(loaded->get_state().volumes.find(id) != nullptr ||
          machine.get_state().unrecorded_volume_ids.contains(to_integer(id)));
  }
  CHECK_EQ(loaded->get_state().disks.size(), machine.get_state().disks.size());
}

}  // namespace
}  // namespace buddy::control_testing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  buddy::control_testing::apply_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
