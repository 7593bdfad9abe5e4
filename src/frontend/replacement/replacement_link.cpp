#include "frontend/replacement/replacement_link.h"

namespace buddy {

proto::TransferredPeer encode_peer(const Peer& peer) {
  proto::TransferredPeer encoded;
  encoded.set_description(peer.description);
  if (peer.process) *encoded.mutable_process() = encode_process(*peer.process);
  if (peer.job_parent) *encoded.mutable_job_parent() = encode_process(*peer.job_parent);
  encoded.set_is_incoming(peer.is_incoming);
  encoded.set_is_reexporter(peer.is_reexporter);
  return encoded;
}

Peer decode_peer(const proto::TransferredPeer& encoded) {
  Peer peer{.description = encoded.description(),
            .is_incoming = encoded.is_incoming(),
            .is_reexporter = encoded.is_reexporter()};
  if (encoded.has_process()) peer.process = decode_process(encoded.process());
  if (encoded.has_job_parent()) peer.job_parent = decode_process(encoded.job_parent());
  return peer;
}

}  // namespace buddy
