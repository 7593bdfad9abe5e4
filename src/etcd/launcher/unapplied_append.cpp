#include "etcd/launcher/unapplied_append.h"

#include "etcd/launcher/etcd_encoding.h"

namespace buddy {
namespace {

// Field numbers and values of etcdserverpb.
enum RequestField { kTransaction = 6, kAlarm = 10 };
enum ComparisonField { kComparedKey = 3, kComparedValue = 7 };
constexpr int kComparisonsField = 1;
constexpr int kAlarmActionField = 1;
constexpr uint64_t kDeactivateAction = 2;

EtcdMessage parse_message(std::string_view encoded) {
  return EtcdMessage(std::as_bytes(std::span(encoded)));
}

}  // namespace

void UnappliedAppendFinder::add_entry(uint64_t index, std::string_view request) {
  const EtcdMessage message = parse_message(request);
  // etcd rejects committed transactions during an alarm.
  const bool is_alarm_ended =
      parse_message(message.strings[kAlarm]).integers[kAlarmActionField] == kDeactivateAction;
  alarm_end_index_ = is_alarm_ended ? index : std::min(alarm_end_index_, index - 1);
  if (is_alarm_ended || append_index_ >= index) append_index_.reset();
  if (!append_index_ && is_satisfied(message.strings[kTransaction])) append_index_ = index;
}

bool UnappliedAppendFinder::is_satisfied(const std::string& transaction) const {
  google::protobuf::UnknownFieldSet fields;
  if (!fields.ParseFromString(transaction)) return false;
  bool has_comparison = false;
  for (int index = 0; index < fields.field_count(); ++index) {
    const google::protobuf::UnknownField& field = fields.field(index);
    if (field.number() != kComparisonsField) continue;
    if (field.type() != google::protobuf::UnknownField::TYPE_LENGTH_DELIMITED) return false;
    const EtcdMessage comparison = parse_message(field.length_delimited());
    const KeyValue expected{comparison.strings[kComparedKey], comparison.strings[kComparedValue]};
    if (std::ranges::count(compared_values_, expected) == 0) return false;
    has_comparison = true;
  }
  return has_comparison;
}

}  // namespace buddy
