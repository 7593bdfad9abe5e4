#pragma once

// Parses one HTTP/1.1 request from an untrusted peer in bounded memory. Beast's own header limit
// covers neither the fields that it has consumed nor a trailer, and it checks no framing rule.

#include <optional>
#include <string>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "common/units.h"

namespace buddy {

// Also the limit of a chunk's header and of the trailer.
inline constexpr size_t kMaxHttpHeaderBytes = 8 * kKiB;
inline constexpr size_t kMaxHttpBodyBytes = 64 * kKiB;

struct HttpRefusal {
  unsigned status = 0;
  std::string message;
};

class HttpRequestParser {
 public:
  using Request = boost::beast::http::request<boost::beast::http::string_body>;

  HttpRequestParser();

  // Removes the bytes that belong to this request from the front of `input`. Unless the request is
  // complete or refused, it leaves fewer than kMaxHttpHeaderBytes.
  [[nodiscard]] std::optional<HttpRefusal> consume_input(std::string& input);

  bool has_header() const { return has_header_; }
  bool is_complete() const { return parser_.is_done(); }
  // Its target is in origin form, and it has no field of the trailer.
  Request& get_request() { return request_; }

 private:
  std::optional<HttpRefusal> accept_header();

  boost::beast::http::request_parser<boost::beast::http::string_body> parser_;
  Request request_;
  size_t header_size_bytes_ = 0;
  bool has_header_ = false;
};

}  // namespace buddy
