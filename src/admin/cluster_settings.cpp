#include "admin/cluster_settings.h"

#include <charconv>
#include <limits>

#include <fmt/ranges.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "common/quantities.h"
#include "common/suggestion.h"
#include "control/state/settings.h"

namespace buddy {
namespace {

using google::protobuf::FieldDescriptor;

std::vector<const FieldDescriptor*> get_fields() {
  const auto* descriptor = proto::ClusterSettings::descriptor();
  std::vector<const FieldDescriptor*> fields(descriptor->field_count());
  for (int index = 0; index < descriptor->field_count(); ++index) {
    fields[index] = descriptor->field(index);
  }
  return fields;
}

bool is_duration(const FieldDescriptor& field) {
  return field.name().ends_with("_seconds");
}

Result<int> parse_enum(const FieldDescriptor& field, const std::string& text) {
  std::vector<std::string> names;
  for (int index = 0; index < field.enum_type()->value_count(); ++index) {
    const auto* value = field.enum_type()->value(index);
    names.push_back(format_enum_name(value->name()));
    if (names.back() == boost::replace_all_copy(text, "-", "_")) return value->number();
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': expected one of {}", text,
                    fmt::join(names, ", "));
}

Result<uint32_t> parse_count(const FieldDescriptor& field, const std::string& text) {
  constexpr uint32_t kMaximum = std::numeric_limits<uint32_t>::max();
  if (is_duration(field)) {
    const auto duration = parse_duration(text);
    if (!duration) return tl::unexpected(duration.error());
    if (*duration % 1s == 0s && *duration / 1s <= kMaximum) return *duration / 1s;
  } else {
    uint32_t value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error == std::errc() && end == text.data() + text.size()) return value;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid value '{}': expected a whole number{} within the setting's range",
                    text, is_duration(field) ? " of seconds" : "");
}

Result<> parse_field(const FieldDescriptor& field, const std::string& text,
                     proto::ClusterSettings& settings) {
  const auto* reflection = settings.GetReflection();
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_ENUM:
      return parse_enum(field, text).map([&](int value) {
        reflection->SetEnumValue(&settings, &field, value);
      });
    case FieldDescriptor::CPPTYPE_UINT64:
      return parse_rate(text).map(
          [&](uint64_t value) { reflection->SetUInt64(&settings, &field, value); });
    case FieldDescriptor::CPPTYPE_UINT32:
      return parse_count(field, text).map([&](uint32_t value) {
        reflection->SetUInt32(&settings, &field, value);
      });
    default:
      if (text != "true" && text != "false") {
        return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': expected true or false",
                          text);
      }
      reflection->SetBool(&settings, &field, text == "true");
      return {};
  }
}

std::string format_field(const FieldDescriptor& field, const proto::ClusterSettings& settings) {
  const auto* reflection = settings.GetReflection();
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_ENUM:
      return format_enum_name(reflection->GetEnum(settings, &field)->name());
    case FieldDescriptor::CPPTYPE_UINT64:
      return format_rate(reflection->GetUInt64(settings, &field));
    case FieldDescriptor::CPPTYPE_UINT32: {
      const uint32_t value = reflection->GetUInt32(settings, &field);
      return is_duration(field) ? format_duration(value * 1s) : std::to_string(value);
    }
    default:
      return fmt::to_string(reflection->GetBool(settings, &field));
  }
}

}  // namespace

Result<> parse_setting(const std::string& key, const std::string& text,
                       proto::ClusterSettings& settings) {
  const FieldDescriptor* field = proto::ClusterSettings::descriptor()->FindFieldByName(key);
  if (field == nullptr) {
    std::vector<std::string_view> keys;
    for (const FieldDescriptor* known : get_fields()) keys.push_back(known->name());
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown setting '{}'{} (`buddy settings show` lists the keys)", key,
                      suggest_name(key, keys));
  }
  return parse_field(*field, text, settings).map_error([&](Error error) {
    error.message = key + ": " + error.message;
    return error;
  });
}

Result<> parse_setting_assignment(const std::string& assignment, proto::ClusterSettings& settings) {
  const size_t separator = assignment.find('=');
  if (separator == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "'{}': expected KEY=VALUE", assignment);
  }
  return parse_setting(assignment.substr(0, separator), assignment.substr(separator + 1), settings);
}

proto::ClusterSettings read_settings(ConfigTable& table) {
  proto::ClusterSettings settings;
  for (const FieldDescriptor* field : get_fields()) {
    table.read_scalar(field->name(), [&](const std::string& text) -> Result<> {
      RETURN_IF_ERROR(parse_field(*field, text, settings));
      RETURN_IF_ERROR(merge_settings(make_default_settings(), settings));
      return {};
    });
  }
  return settings;
}

std::vector<std::pair<std::string, std::string>> format_settings(
    const proto::ClusterSettings& settings) {
  std::vector<std::pair<std::string, std::string>> rows;
  for (const FieldDescriptor* field : get_fields()) {
    rows.emplace_back(field->name(), format_field(*field, settings));
  }
  return rows;
}

std::string format_enum_name(const std::string& name) {
  return boost::to_lower_copy(name.substr(name.find('_') + 1));
}

}  // namespace buddy
