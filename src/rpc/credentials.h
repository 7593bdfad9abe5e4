#pragma once

#include <functional>
#include <memory>

#include "rpc/key.h"
#include "rpc/protocol_version.h"

namespace buddy {

// What a process presents in its handshakes. Copies are cheap, and any thread may use them.
class Credential {
 public:
  // Called for each handshake, so a replaced key file takes effect without a restart.
  using KeySource = std::function<std::shared_ptr<const Key>()>;

  // The cluster key of version 1 that consists of zeros, for tests.
  Credential() : Credential(make_shared_cluster_key({})) {}
  explicit Credential(Key key)
      : source_([shared = std::make_shared<const Key>(std::move(key))] { return shared; }) {}
  explicit Credential(KeySource source) : source_(std::move(source)) {}

  std::shared_ptr<const Key> get_key() const { return source_(); }

 private:
  KeySource source_;
};

// `issuer` is an administrator's.
inline Credential derive_credential(const Credential& issuer, const Principal& principal) {
  return Credential(derive_key(*issuer.get_key(), principal));
}

inline Credential derive_client_credential(const Credential& issuer) {
  return derive_credential(issuer, make_shared_client_principal());
}

}  // namespace buddy
