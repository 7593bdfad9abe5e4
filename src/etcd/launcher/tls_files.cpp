#include "etcd/launcher/tls_files.h"

#include <filesystem>
#include <memory>

#include <openssl/ec.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "common/check.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using MemoryStream = std::unique_ptr<BIO, decltype(&BIO_free)>;

Key generate_key() {
  Key key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  CHECK(key != nullptr);
  return key;
}

// Valid at all times, so that neither a wrong clock nor an expiry can stop the control plane.
Certificate create_certificate(const char* common_name, EVP_PKEY* key) {
  Certificate certificate(X509_new(), X509_free);
  X509* fields = certificate.get();
  const std::unique_ptr<BIGNUM, decltype(&BN_free)> serial(BN_new(), BN_free);
  CHECK(X509_set_version(fields, X509_VERSION_3) && X509_set_pubkey(fields, key) &&
        BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
        BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(fields)) &&
        ASN1_TIME_set_string_X509(X509_getm_notBefore(fields), "19700101000000Z") &&
        ASN1_TIME_set_string_X509(X509_getm_notAfter(fields), "99991231235959Z") &&
        X509_NAME_add_entry_by_txt(X509_get_subject_name(fields), "CN", MBSTRING_ASC,
                                   reinterpret_cast<const unsigned char*>(common_name), -1, -1, 0));
  return certificate;
}

bool add_extension(X509* certificate, int identifier, const std::string& value,
                   X509* issuer = nullptr) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str());
  const bool is_added = extension != nullptr && X509_add_ext(certificate, extension, -1) == 1;
  X509_EXTENSION_free(extension);
  return is_added;
}

bool sign_certificate(X509* certificate, X509* issuer, EVP_PKEY* issuer_key) {
  return X509_check_private_key(issuer, issuer_key) == 1 &&
         X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
         X509_sign(certificate, issuer_key, EVP_sha256()) > 0;
}

// Either argument may be null.
std::string encode_pem(X509* certificate, EVP_PKEY* key) {
  const MemoryStream stream(BIO_new(BIO_s_mem()), BIO_free);
  CHECK(certificate == nullptr || PEM_write_bio_X509(stream.get(), certificate));
  CHECK(key == nullptr ||
        PEM_write_bio_PrivateKey(stream.get(), key, nullptr, nullptr, 0, nullptr, nullptr));
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(stream.get(), &data));
  return {data, size};
}

MemoryStream open_text(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

std::string format_alternative_name(const std::string& host) {
  ASN1_OCTET_STRING* address = a2i_IPADDRESS(host.c_str());
  const bool is_address = address != nullptr;
  ASN1_OCTET_STRING_free(address);
  return (is_address ? "IP:" : "DNS:") + host;
}

}  // namespace

TlsFiles get_tls_files(const std::string& directory) {
  return {directory + "/authority.crt", directory + "/authority.key"};
}

Result<> generate_tls_files(const std::string& directory, const char* common_name) {
  const Key key = generate_key();
  const Certificate certificate = create_certificate(common_name, key.get());
  CHECK(add_extension(certificate.get(), NID_basic_constraints, "critical,CA:TRUE") &&
        add_extension(certificate.get(), NID_key_usage, "critical,keyCertSign,digitalSignature") &&
        add_extension(certificate.get(), NID_subject_key_identifier, "hash") &&
        sign_certificate(certificate.get(), certificate.get(), key.get()));

  RETURN_IF_ERROR(create_private_directory(directory));
  const TlsFiles files = get_tls_files(directory);
  RETURN_IF_ERROR(create_private_file(files.key_path, encode_pem(nullptr, key.get())));
  return create_private_file(files.certificate_path, encode_pem(certificate.get(), nullptr));
}

Result<std::string> issue_member_certificate(const TlsFiles& authority,
                                             const std::vector<std::string>& hosts,
                                             const char* common_name) {
  Result<std::string> issuer_text = read_private_file(authority.certificate_path);
  if (!issuer_text) return issuer_text;
  Result<std::string> issuer_key_text = read_private_file(authority.key_path);
  if (!issuer_key_text) return issuer_key_text;
  const Certificate issuer(
      PEM_read_bio_X509(open_text(*issuer_text).get(), nullptr, nullptr, nullptr), X509_free);
  const Key issuer_key(
      PEM_read_bio_PrivateKey(open_text(*issuer_key_text).get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);

  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const std::string& host : hosts) names.push_back(format_alternative_name(host));
  const Key key = generate_key();
  const Certificate certificate = create_certificate(common_name, key.get());
  if (!issuer || !issuer_key ||
      !add_extension(certificate.get(), NID_subject_alt_name,
                     fmt::to_string(fmt::join(names, ","))) ||
      !add_extension(certificate.get(), NID_ext_key_usage, "serverAuth,clientAuth") ||
      // Strict verifiers, such as that of Python 3.13, require it.
      !add_extension(certificate.get(), NID_authority_key_identifier, "keyid,issuer",
                     issuer.get()) ||
      !sign_certificate(certificate.get(), issuer.get(), issuer_key.get())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot issue a certificate for {} from {} and {}", fmt::join(hosts, ", "),
                      authority.certificate_path, authority.key_path);
  }
  return encode_pem(certificate.get(), key.get());
}

}  // namespace buddy
