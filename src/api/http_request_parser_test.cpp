#include "api/http_request_parser.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace buddy {
namespace {

constexpr std::string_view kStart = "PUT /a HTTP/1.1\r\nHost: h\r\n";

// The parameter is the size of the pieces in which a request arrives.
class HttpRequestParserTest : public testing::TestWithParam<size_t> {
 protected:
  // Returns the status of the refusal, 200 for a complete request, or 0.
  int parse_text(std::string_view text) {
    parser.emplace();
    input.clear();
    for (size_t offset = 0; offset < text.size(); offset += GetParam()) {
      input += text.substr(offset, GetParam());
      if (const auto refusal = parser->consume_input(input))
        return static_cast<int>(refusal->status);
    }
    return parser->is_complete() ? 200 : 0;
  }
  int parse_fields(std::string_view rest) { return parse_text(fmt::format("{}{}", kStart, rest)); }
  int parse_chunks(std::string_view chunks) {
    return parse_fields(fmt::format("Transfer-Encoding: chunked\r\n\r\n{}", chunks));
  }

  std::optional<HttpRequestParser> parser;
  std::string input;
};

INSTANTIATE_TEST_SUITE_P(PieceSizes, HttpRequestParserTest, testing::Values(1, 9, 4000, 200'000));

TEST_P(HttpRequestParserTest, LargestBodyLeavesTheNextRequest) {
  const std::string body(kMaxHttpBodyBytes, 'x');
  ASSERT_EQ(parse_fields(fmt::format("Content-Length: {}\r\n\r\n{}GET", body.size(), body)), 200);
  EXPECT_EQ(parser->get_request().body(), body);
  EXPECT_EQ(input, "GET");
  ASSERT_EQ(parse_chunks(fmt::format("{:x}\r\n{}\r\n0\r\n\r\nGET", body.size(), body)), 200);
  EXPECT_EQ(parser->get_request().body(), body);
  EXPECT_EQ(input, "GET");
  EXPECT_EQ(parse_chunks(fmt::format("1\r\nx\r\n{:x}\r\n", body.size())), 413);
}

TEST_P(HttpRequestParserTest, LimitCoversTheSumOfAllFields) {
  std::string fields;
  while (fields.size() + 100 < kMaxHttpHeaderBytes) fields += "X: value\r\n";
  const size_t rest_bytes = kMaxHttpHeaderBytes - kStart.size() - fields.size() - 7;
  EXPECT_EQ(parse_fields(fields + "Y: " + std::string(rest_bytes, 'y') + "\r\n\r\n"), 200);
  EXPECT_EQ(parse_fields(fields + "Y: " + std::string(rest_bytes + 1, 'y') + "\r\n\r\n"), 431);
  EXPECT_EQ(parse_fields(fields + fields), 431);
}

TEST_P(HttpRequestParserTest, TrailerIsLimitedAndIgnored) {
  EXPECT_EQ(parse_chunks("0\r\nX: " + std::string(70'000, 'x') + "\r\n\r\n"), 431);
  EXPECT_EQ(parse_chunks("1;" + std::string(70'000, 'x')), 431);
  ASSERT_EQ(parse_chunks("1\r\nx\r\n0\r\nAuthorization: secret\r\n\r\n"), 200);
  EXPECT_EQ(parser->get_request().count("Authorization"), 0);
}

TEST_P(HttpRequestParserTest, AmbiguousFramingIsRefused) {
  for (const char* fields : {"Transfer-Encoding: gzip", "Transfer-Encoding: chunked, gzip",
                             "Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked",
                             "Transfer-Encoding: chunked\r\nContent-Length: 5",
                             "Content-Length: 5\r\nTransfer-Encoding: chunked", "Host: other"}) {
    EXPECT_EQ(parse_fields(fmt::format("{}\r\n\r\n0\r\n\r\n", fields)), 400) << fields;
  }
  EXPECT_EQ(parse_text("GET / HTTP/1.1\r\n\r\n"), 400);
  EXPECT_EQ(parse_text("GET / HTTP/1.0\r\n\r\n"), 200);
}

TEST_P(HttpRequestParserTest, AbsoluteTargetIsAccepted) {
  for (const auto& [target, expected] : {std::pair{"HTTPS://h:1/a?b=c", "/a?b=c"},
                                         {"http://h", "/"},
                                         {"http://h?b", "/?b"},
                                         {"/a?b=http://h/c", "/a?b=http://h/c"}}) {
    ASSERT_EQ(parse_text(fmt::format("GET {} HTTP/1.1\r\nHost: h\r\n\r\n", target)), 200);
    EXPECT_EQ(parser->get_request().target(), expected);
  }
}

}  // namespace
}  // namespace buddy
