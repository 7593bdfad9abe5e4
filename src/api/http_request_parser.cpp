#include "api/http_request_parser.h"

#include <algorithm>

#include <fmt/format.h>
#include <boost/algorithm/string/predicate.hpp>

namespace buddy {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMinLastChunkBytes = std::string_view("0\r\n\r\n").size();

HttpRefusal refuse_malformed_request(std::string_view reason) {
  return {400, fmt::format("malformed request: {}", reason)};
}

HttpRefusal refuse_large_header() {
  return {431, fmt::format("the header exceeds {} bytes", kMaxHttpHeaderBytes)};
}

// RFC 9112, section 3.2.2.
std::string convert_to_origin_form(const std::string& target) {
  if (!boost::istarts_with(target, "http://") && !boost::istarts_with(target, "https://"))
    return target;
  const size_t authority_end = target.find_first_of("/?", target.find("//") + 2);
  const std::string path = target.substr(std::min(authority_end, target.size()));
  return path.starts_with('/') ? path : "/" + path;
}

}  // namespace

HttpRequestParser::HttpRequestParser() {
  parser_.header_limit(kMaxHttpHeaderBytes);
  parser_.body_limit(kMaxHttpBodyBytes);
}

std::optional<HttpRefusal> HttpRequestParser::consume_input(std::string& input) {
  while (!input.empty() && !is_complete()) {
    // No chunked body ends within fewer bytes, and Beast asserts that on its second look at them.
    if (has_header_ && parser_.chunked() && input.size() < kMinLastChunkBytes) break;
    const size_t window_bytes = kMaxHttpHeaderBytes - (has_header_ ? 0 : header_size_bytes_);
    const bool is_window_full = input.size() >= window_bytes;
    boost::system::error_code error;
    const size_t size_bytes = parser_.put(boost::asio::buffer(input, window_bytes), error);
    input.erase(0, size_bytes);
    if (!has_header_) header_size_bytes_ += size_bytes;

    if (error == http::error::need_more) {
      if (has_header_ && size_bytes > 0) continue;
      return is_window_full ? std::optional(refuse_large_header()) : std::nullopt;
    }
    if (error == http::error::header_limit) return refuse_large_header();
    if (error == http::error::body_limit)
      return HttpRefusal{413, fmt::format("the body exceeds {} bytes", kMaxHttpBodyBytes)};
    if (error) return refuse_malformed_request(error.message());
    if (!has_header_) {
      if (auto refusal = accept_header()) return refusal;
    }
    if (is_complete()) request_.body() = std::move(parser_.get().body());
  }
  return std::nullopt;
}

// RFC 9112, sections 3.2, 6.1 and 6.3.
std::optional<HttpRefusal> HttpRequestParser::accept_header() {
  request_.base() = parser_.get().base();
  const bool is_version_1_1 = request_.version() == 11;
  const size_t host_count = request_.count(http::field::host);
  if (host_count > 1 || (host_count == 0 && is_version_1_1))
    return refuse_malformed_request(fmt::format("{} Host fields, expected 1", host_count));
  const size_t encoding_count = request_.count(http::field::transfer_encoding);
  if (encoding_count > 0 &&
      (encoding_count > 1 || !is_version_1_1 ||
       !boost::beast::iequals(request_[http::field::transfer_encoding], "chunked"))) {
    return refuse_malformed_request("the only supported Transfer-Encoding is HTTP/1.1's chunked");
  }
  request_.target(convert_to_origin_form(std::string(request_.target())));
  has_header_ = true;
  return std::nullopt;
}

}  // namespace buddy
