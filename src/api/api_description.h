#pragma once

// Interprets openapi.json, which is the only definition of the paths, parameters and request
// bodies.

#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "api/https_message.h"

namespace buddy {

using ApiJson = nlohmann::ordered_json;

// A request that conforms to the description.
struct ParsedRequest {
  std::string operation_id;
  ApiJson parameters = ApiJson::object();  // Of the path and the query, with their defaults.
  ApiJson body = ApiJson::object();
};

class ApiDescription {
 public:
  ApiDescription();

  std::vector<std::string> list_operation_ids() const;
  // A failure is the response.
  tl::expected<ParsedRequest, HttpsResponse> parse_request(const HttpsRequest& request) const;

 private:
  // `object` is a part of the document.
  const ApiJson& resolve_reference(const ApiJson& object) const;
  Result<> add_query_value(const ApiJson& operation, const std::string& name,
                           const std::string& text, ApiJson& parameters) const;
  Result<> complete_parameters(const ApiJson& operation, ApiJson& parameters) const;
  Result<ApiJson> parse_body(const ApiJson& operation, const std::string& text) const;
  // Supports the keywords type, enum, minimum, maximum, minLength, items, required, properties and
  // additionalProperties. No integer is negative.
  Result<> validate_value(const std::string& name, const ApiJson& value,
                          const ApiJson& schema) const;
  Result<> validate_object(const std::string& name, const ApiJson& object,
                           const ApiJson& schema) const;

  ApiJson document_;
};

}  // namespace buddy
