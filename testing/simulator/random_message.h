#pragma once

// Fills protobuf messages from a fuzzer's input.

#include <bit>
#include <span>
#include <string>

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/message.h>

namespace buddy {

// Values that the receiver would recognize, such as its disks and epochs.
using KnownNumbers = std::span<const uint64_t>;

// Prefers the values that pass a first check, and those at which arithmetic overflows.
inline uint64_t consume_number(FuzzedDataProvider& input, KnownNumbers known = {}) {
  const auto selector = input.ConsumeIntegral<uint8_t>();
  if (selector < 64 && !known.empty()) return known[selector % known.size()];
  if (selector < 128) return selector % 8;
  if (selector == 255) return input.ConsumeIntegral<uint64_t>();
  const uint64_t power = uint64_t{1} << (selector % 64);
  return input.PickValueInArray({power, power - 1, power + 1, -power});
}

inline std::string consume_text(FuzzedDataProvider& input) {
  const std::string name = input.PickValueInArray({"disk", "clone", "first", "second", "disk@first",
                                                   "server-0", "server-1", "zone-0", "sender", ""});
  return name.empty() ? input.ConsumeRandomLengthString(300) : name;
}

inline void add_random_fields(FuzzedDataProvider& input, google::protobuf::Message& message,
                              size_t max_count, KnownNumbers known = {});

inline void add_random_value(FuzzedDataProvider& input, google::protobuf::Message& message,
                             const google::protobuf::FieldDescriptor* field, KnownNumbers known) {
  using google::protobuf::FieldDescriptor;
  using Reflection = google::protobuf::Reflection;
  const Reflection* reflection = message.GetReflection();
  const auto store_value = [&](auto add, auto set, auto value) {
    (reflection->*(field->is_repeated() ? add : set))(&message, field, value);
  };
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return add_random_fields(input,
                               field->is_repeated() ? *reflection->AddMessage(&message, field)
                                                    : *reflection->MutableMessage(&message, field),
                               /*max_count=*/4, known);
    case FieldDescriptor::CPPTYPE_STRING:
      return store_value(&Reflection::AddString, &Reflection::SetString, consume_text(input));
    case FieldDescriptor::CPPTYPE_BOOL:
      return store_value(&Reflection::AddBool, &Reflection::SetBool, input.ConsumeBool());
    case FieldDescriptor::CPPTYPE_ENUM:
      return store_value(&Reflection::AddEnumValue, &Reflection::SetEnumValue,
                         consume_number(input));
    case FieldDescriptor::CPPTYPE_DOUBLE: {
      const uint64_t number = consume_number(input);
      return store_value(
          &Reflection::AddDouble, &Reflection::SetDouble,
          input.ConsumeBool() ? std::bit_cast<double>(number) : static_cast<double>(number));
    }
    case FieldDescriptor::CPPTYPE_FLOAT:
      return store_value(&Reflection::AddFloat, &Reflection::SetFloat,
                         input.ConsumeFloatingPoint<float>());
    case FieldDescriptor::CPPTYPE_INT32:
      return store_value(&Reflection::AddInt32, &Reflection::SetInt32, consume_number(input));
    case FieldDescriptor::CPPTYPE_INT64:
      return store_value(&Reflection::AddInt64, &Reflection::SetInt64, consume_number(input));
    case FieldDescriptor::CPPTYPE_UINT32:
      return store_value(&Reflection::AddUInt32, &Reflection::SetUInt32, consume_number(input));
    default:
      return store_value(&Reflection::AddUInt64, &Reflection::SetUInt64,
                         consume_number(input, known));
  }
}

inline void add_random_fields(FuzzedDataProvider& input, google::protobuf::Message& message,
                              size_t max_count, KnownNumbers known) {
  const auto* descriptor = message.GetDescriptor();
  if (descriptor->field_count() == 0) return;
  for (auto count = input.ConsumeIntegralInRange<size_t>(1, max_count); count > 0; --count) {
    const int index = input.ConsumeIntegralInRange(0, descriptor->field_count() - 1);
    add_random_value(input, message, descriptor->field(index), known);
  }
}

}  // namespace buddy
