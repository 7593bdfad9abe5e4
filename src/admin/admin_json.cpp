#include "admin/admin_json.h"

#include "admin/cluster_settings.h"
#include "admin/gateway_fence.h"

namespace buddy {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using Json = nlohmann::ordered_json;

// `index` selects an element of a repeated field, and is ignored for others.
Json convert_value(const Message& message, const FieldDescriptor* field, int index) {
  const auto& reflection = *message.GetReflection();
#define BUDDY_GET_VALUE(Type)                                                 \
  (field->is_repeated() ? reflection.GetRepeated##Type(message, field, index) \
                        : reflection.Get##Type(message, field))
  switch (field->type()) {
    case FieldDescriptor::TYPE_BOOL:
      return BUDDY_GET_VALUE(Bool);
    case FieldDescriptor::TYPE_DOUBLE:
      return BUDDY_GET_VALUE(Double);
    case FieldDescriptor::TYPE_INT64:
      return BUDDY_GET_VALUE(Int64);
    case FieldDescriptor::TYPE_UINT32:
      return BUDDY_GET_VALUE(UInt32);
    case FieldDescriptor::TYPE_UINT64:
      return BUDDY_GET_VALUE(UInt64);
    case FieldDescriptor::TYPE_FIXED64:
      return fmt::format("{:016x}", BUDDY_GET_VALUE(UInt64));
    case FieldDescriptor::TYPE_STRING:
      return BUDDY_GET_VALUE(String);
    case FieldDescriptor::TYPE_ENUM:
      return format_enum_name(BUDDY_GET_VALUE(Enum)->name());
    case FieldDescriptor::TYPE_MESSAGE:
      return convert_to_json(BUDDY_GET_VALUE(Message));
    default:
      return nullptr;
  }
#undef BUDDY_GET_VALUE
}

}  // namespace

Json convert_to_json(const Message& message) {
  const auto& reflection = *message.GetReflection();
  Json object = Json::object();
  for (int field_index = 0; field_index < message.GetDescriptor()->field_count(); ++field_index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(field_index);
    Json& value = object[field->name()];
    if (field->is_repeated()) {
      value = Json::array();
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        value.push_back(convert_value(message, field, index));
      }
    } else if (!field->has_optional_keyword() || reflection.HasField(message, field)) {
      value = convert_value(message, field, 0);
    }
  }
  return object;
}

nlohmann::ordered_json describe_fence(const FenceReport& report) {
  auto volumes = nlohmann::ordered_json::array();
  for (const UnfencedVolume& volume : report.remaining_volumes) {
    volumes.push_back({{"name", volume.name},
                       {"is_known_attached", volume.is_known_attached},
                       {"reason", volume.reason}});
  }
  auto cells = nlohmann::ordered_json::array();
  for (const auto& [cell, error] : report.incomplete_cells)
    cells.push_back({{"cell", to_integer(cell)}, {"reason", error.message}});
  return {{"fenced_volumes", report.fenced_volumes},
          {"remaining_volumes", volumes},
          {"incomplete_cells", cells}};
}

}  // namespace buddy
