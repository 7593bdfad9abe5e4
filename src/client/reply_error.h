#pragma once

#include <string_view>

#include "client/request.h"

namespace buddy {

std::string_view describe_status(ReplyStatus status);

// The error that the application sees for a final status.
Error make_reply_error(std::string_view volume_name, const RequestPart& part, ReplyStatus status);

}  // namespace buddy
