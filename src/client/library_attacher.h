#pragma once

#include <list>
#include <map>

#include "client/volume_handles.h"

namespace buddy {

// Implements Client::attach_volume with an open, a view and a release.
class LibraryAttacher {
 public:
  using Callback = Client::Callback<std::shared_ptr<AttachedVolume>>;

  LibraryAttacher(ClientContext& context, Client& client);

  void attach_volume(const std::string& name, bool is_forced, Callback callback);

 private:
  class Volume;
  using Handle = std::shared_ptr<VolumeHandle>;
  // The volume and the token, which is empty for a volume's name.
  using Key = std::pair<VolumeId, std::string>;

  void open_attachment(const Handle& handle, const Key& key, VolumeRequest request,
                       const Callback& callback);
  // Keeps the volume open until the change has finished.
  void send_change(const Handle& handle, VolumeRequest request,
                   std::function<void(const Handle&, Result<proto::AttachmentResult>)> callback);
  // These two repeat until they succeed, because this client's keepalives would hold the volume.
  void release_generation(const Handle& handle, uint64_t generation);
  // For an open that has failed, but may have taken effect.
  void release_unknown_generation(const Handle& handle);

  ClientContext& context_;
  Client& client_;
  // The latest attachment of each key. It is null during the open.
  std::map<Key, const Volume*> volumes_;
  std::list<Handle> busy_handles_;
  // The attaches that wait for the requests of a detaching predecessor.
  std::vector<std::function<void()>> deferred_attaches_;
  std::unique_ptr<Timer> deferral_timer_;
};

}  // namespace buddy
