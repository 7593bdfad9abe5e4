// `buddy gateway` without the other commands, so that ThreadSanitizer needs only a small build.

#include <cstdio>
#include <string_view>

#include "daemon/daemons.h"

int main(int argument_count, char** arguments) {
  const bool is_replacement = argument_count == 5 && arguments[4] == std::string_view("--replace");
  if (argument_count != 4 && !is_replacement) {
    (void)std::fputs("usage: buddy-gateway gateway --config FILE [--replace]\n", stderr);
    return 2;
  }
  const auto result = buddy::load_gateway_config(arguments[3]).and_then([&](const auto& config) {
    return buddy::run_gateway(config, is_replacement);
  });
  if (!result) (void)std::fprintf(stderr, "error: %s\n", result.error().message.c_str());
  return result ? 0 : 1;
}
