#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>

#include "common/result.h"
#include "common/units.h"
#include "etcd/launcher/tls_files.h"
#include "runtime/file_system.h"

namespace buddy {

inline Result<boost::asio::ssl::context> create_tls_context(const TlsFiles& tls) {
  const Result<std::string> key = read_private_file(tls.key_path);
  if (!key) return tl::unexpected(key.error());
  try {
    boost::asio::ssl::context context(boost::asio::ssl::context::tls);
    SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
    context.set_verify_mode(boost::asio::ssl::verify_peer |
                            boost::asio::ssl::verify_fail_if_no_peer_cert);
    context.load_verify_file(tls.certificate_path);
    context.use_certificate_file(tls.certificate_path, boost::asio::ssl::context::pem);
    context.use_private_key(boost::asio::buffer(*key), boost::asio::ssl::context::pem);
    return context;
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load {} and {}: {}",
                      tls.certificate_path, tls.key_path, error.code().message());
  }
}

struct TlsConnection {
  static constexpr size_t kReadBufferBytes = 64 * kKiB;

  TlsConnection(boost::asio::io_context& io, boost::asio::ssl::context& tls) : stream(io, tls) {
    buffer.reserve(kReadBufferBytes);
  }

  void close() {
    boost::system::error_code ignored;
    (void)stream.next_layer().close(ignored);
    is_closed = true;
  }

  boost::asio::ssl::stream<boost::asio::ip::tcp::socket> stream;
  boost::beast::flat_buffer buffer;
  bool is_closed = false;
};

}  // namespace buddy
