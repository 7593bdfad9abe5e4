#include "api/https_message.h"

#include <nlohmann/json.hpp>

namespace buddy {

HttpsResponse make_error_response(int status, std::string_view code, const std::string& message) {
  const nlohmann::json body = {{"error", {{"code", code}, {"message", message}}}};
  return {status, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

HttpsResponse make_error_response(const Error& error) {
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
      return make_error_response(400, "invalid_argument", error.message);
    case ErrorCode::kUnauthenticated:
      return make_error_response(401, "unauthenticated", error.message);
    case ErrorCode::kNotFound:
      return make_error_response(404, "not_found", error.message);
    case ErrorCode::kAlreadyExists:
      return make_error_response(409, "already_exists", error.message);
    case ErrorCode::kNameReused:
      return make_error_response(409, "name_reused", error.message);
    case ErrorCode::kAttachedElsewhere:
      return make_error_response(409, "attached", error.message);
    case ErrorCode::kOutOfRange:
      return make_error_response(409, "limit_exceeded", error.message);
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kFenced:
    case ErrorCode::kCancelled:
      return make_error_response(409, "failed_precondition", error.message);
    case ErrorCode::kNoSpace:
      return make_error_response(507, "no_space", error.message);
    default:
      return is_retryable(error.code) ? make_error_response(503, "unavailable", error.message)
                                      : make_error_response(500, "internal", error.message);
  }
}

}  // namespace buddy
