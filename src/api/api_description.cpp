#include "api/api_description.h"

#include <fmt/ranges.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/url/src.hpp>

#include "api/openapi_text.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// Copying a JSON value is recursive, and adding a key to an object is linear.
constexpr int kMaxBodyDepth = 8;
constexpr int kMaxBodyElementCount = 2000;

template <typename... Arguments>
tl::unexpected<Error> refuse(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

// Returns the path's parameters if `url` matches `pattern`, such as /v1/volumes/{volume}.
std::optional<ApiJson> match_path(std::string_view pattern, const boost::urls::url_view& url) {
  ApiJson parameters = ApiJson::object();
  for (const std::string& segment : url.segments()) {
    if (pattern.empty()) return std::nullopt;
    const std::string_view expected = pattern.substr(1, pattern.find('/', 1) - 1);
    pattern.remove_prefix(expected.size() + 1);
    if (expected.starts_with('{')) {
      parameters[std::string(expected.substr(1, expected.size() - 2))] = segment;
    } else if (expected != segment) {
      return std::nullopt;
    }
  }
  return pattern.empty() ? std::optional(parameters) : std::nullopt;
}

bool has_type(const ApiJson& value, const std::string& type) {
  return type == "integer" ? value.is_number_unsigned() : type == value.type_name();
}

std::string describe_value(const ApiJson& value) {
  if (value.is_structured()) return fmt::format("an {}", value.type_name());
  return value.is_string() ? quote_text(value.get<std::string>()) : value.dump();
}

}  // namespace

ApiDescription::ApiDescription() : document_(ApiJson::parse(kOpenApiText)) {}

std::vector<std::string> ApiDescription::list_operation_ids() const {
  std::vector<std::string> ids;
  for (const ApiJson& path : document_["paths"]) {
    for (const ApiJson& operation : path) ids.push_back(operation["operationId"]);
  }
  return ids;
}

tl::expected<ParsedRequest, HttpsResponse> ApiDescription::parse_request(
    const HttpsRequest& request) const {
  const auto url = boost::urls::parse_origin_form(request.target);
  if (!url) {
    return tl::unexpected(make_error_response(
        refuse("malformed request target {}", quote_text(request.target)).value()));
  }
  for (const auto& [pattern, operations] : document_["paths"].items()) {
    const std::optional<ApiJson> path_parameters = match_path(pattern, *url);
    if (!path_parameters) continue;
    const auto operation = operations.find(boost::to_lower_copy(request.method));
    if (operation == operations.end() || request.method != boost::to_upper_copy(request.method))
      break;
    const auto parse_arguments = [&]() -> Result<ParsedRequest> {
      ParsedRequest parsed{operation->at("operationId"), *path_parameters};
      for (const auto& parameter : url->params()) {
        if (parameter.key.empty()) continue;
        RETURN_IF_ERROR(
            add_query_value(*operation, parameter.key, parameter.value, parsed.parameters));
      }
      RETURN_IF_ERROR(complete_parameters(*operation, parsed.parameters));
      return parse_body(*operation, request.body).map([&](ApiJson body) {
        parsed.body = std::move(body);
        return parsed;
      });
    };
    return parse_arguments().map_error(
        [](const Error& error) { return make_error_response(error); });
  }
  // Its own code, so that no client takes a wrong path for an absent volume.
  return tl::unexpected(make_error_response(
      404, "unknown_operation",
      fmt::format("/v1/openapi.json has no operation {}",
                  quote_text(request.method + " " + std::string(url->encoded_path())))));
}

const ApiJson& ApiDescription::resolve_reference(const ApiJson& object) const {
  if (!object.contains("$ref")) return object;  // NOLINT(bugprone-return-const-ref-from-parameter)
  return document_.at(ApiJson::json_pointer(object["$ref"].get<std::string>().substr(1)));
}

Result<> ApiDescription::add_query_value(const ApiJson& operation, const std::string& name,
                                         const std::string& text, ApiJson& parameters) const {
  for (const ApiJson& entry : operation["parameters"]) {
    const ApiJson& parameter = resolve_reference(entry);
    if (parameter["in"] != "query" || parameter["name"] != name) continue;
    const std::string type = resolve_reference(parameter["schema"])["type"];
    if (type == "array") {
      parameters[name].push_back(text);
      return {};
    }
    if (parameters.contains(name)) return refuse("the parameter {} occurs twice", name);
    const bool is_literal =
        type != "string" && text.find_first_of("[{") == std::string::npos && ApiJson::accept(text);
    parameters[name] = is_literal ? ApiJson::parse(text) : ApiJson(text);
    return {};
  }
  return refuse("unknown parameter {}", quote_text(name));
}

Result<> ApiDescription::complete_parameters(const ApiJson& operation, ApiJson& parameters) const {
  for (const ApiJson& entry : operation["parameters"]) {
    const ApiJson& parameter = resolve_reference(entry);
    const ApiJson& schema = resolve_reference(parameter["schema"]);
    const std::string name = parameter["name"];
    if (parameters.contains(name)) {
      RETURN_IF_ERROR(validate_value(name, parameters[name], schema));
    } else if (parameter.value("required", false)) {
      return refuse("the parameter {} is missing. {}", name, parameter.value("description", ""));
    } else if (schema.contains("default")) {
      parameters[name] = schema["default"];
    }
  }
  return {};
}

Result<ApiJson> ApiDescription::parse_body(const ApiJson& operation,
                                           const std::string& text) const {
  if (!operation.contains("requestBody")) {
    if (text.empty()) return ApiJson::object();
    return refuse("{} takes no body", operation["operationId"].get<std::string>());
  }
  bool is_too_large = false;
  int element_count = 0;
  const auto limit_size = [&](int depth, ApiJson::parse_event_t, const ApiJson&) {
    is_too_large = is_too_large || depth > kMaxBodyDepth || ++element_count > kMaxBodyElementCount;
    return !is_too_large;
  };
  ApiJson body;
  try {
    body = ApiJson::parse(text, limit_size);
  } catch (const ApiJson::exception& error) {
    return refuse("the body is not JSON: {:.200}", error.what());
  }
  if (is_too_large) {
    return refuse("the body has more than {} levels or {} elements", kMaxBodyDepth,
                  kMaxBodyElementCount);
  }
  RETURN_IF_ERROR(validate_value(
      "body", body, operation["requestBody"]["content"]["application/json"]["schema"]));
  return body;
}

Result<> ApiDescription::validate_value(const std::string& name, const ApiJson& value,
                                        const ApiJson& reference) const {
  const ApiJson& schema = resolve_reference(reference);
  const auto refuse_value = [&](const std::string& expected) {
    return refuse("{} is {}, expected {}", name, describe_value(value), expected);
  };
  const std::string type = schema["type"];
  if (!has_type(value, type))
    return refuse_value(type == "integer" ? "an integer that is not negative" : "a JSON " + type);
  if (schema.contains("enum") && std::ranges::count(schema["enum"], value) == 0)
    return refuse_value("one of " + schema["enum"].dump());
  if (value.is_number()) {
    const uint64_t minimum = schema.value("minimum", uint64_t{0});
    const uint64_t maximum = schema.value("maximum", UINT64_MAX);
    if (value.get<uint64_t>() < minimum || value.get<uint64_t>() > maximum)
      return refuse_value(fmt::format("{} to {}", minimum, maximum));
  }
  if (value.is_string()) {
    const auto& text = value.get_ref<const std::string&>();
    if (!google::protobuf::internal::IsStructurallyValidUTF8(text)) return refuse_value("UTF-8");
    if (const size_t length = schema.value("minLength", size_t{0}); text.size() < length)
      return refuse_value(fmt::format("at least {} character", length));
  }
  for (size_t index = 0; value.is_array() && index < value.size(); ++index) {
    RETURN_IF_ERROR(
        validate_value(fmt::format("{}[{}]", name, index), value[index], schema["items"]));
  }
  return value.is_object() ? validate_object(name, value, schema) : Result<>();
}

Result<> ApiDescription::validate_object(const std::string& name, const ApiJson& object,
                                         const ApiJson& schema) const {
  const ApiJson properties = schema.value("properties", ApiJson::object());
  for (const auto& [key, value] : object.items()) {
    const ApiJson& field =
        properties.contains(key) ? properties[key] : schema.at("additionalProperties");
    if (field == false) return refuse("{} has the unknown field {}", name, quote_text(key));
    RETURN_IF_ERROR(validate_value(fmt::format("{}.{:.128}", name, key), value, field));
  }
  for (const ApiJson& key : schema.value("required", ApiJson::array())) {
    if (!object.contains(key)) return refuse("{} lacks the field {}", name, key.get<std::string>());
  }
  return {};
}

}  // namespace buddy
