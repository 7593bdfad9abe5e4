#include "client/library_attacher.h"

#include "attachment/endpoint.h"
#include "client/client_timing.h"
#include "common/lifetime.h"

namespace buddy {
namespace {

proto::AttachmentChange make_release(uint64_t generation) {
  proto::AttachmentChange change;
  change.mutable_release()->set_generation(generation);
  return change;
}

}  // namespace

class LibraryAttacher::Volume final : public AccessView {
 public:
  Volume(LibraryAttacher& attacher, Key key, Handle handle, VolumeAccess access)
      : AccessView(std::move(handle), access),
        attacher_(attacher),
        key_(std::move(key)),
        generation_(access.generation) {
    attacher_.volumes_[key_] = this;
  }

  ~Volume() override {
    const auto entry = attacher_.volumes_.find(key_);
    if (entry != attacher_.volumes_.end() && entry->second == this) attacher_.volumes_.erase(entry);
    if (needs_release()) attacher_.release_generation(get_handle(), generation_);
  }

  void detach(Callback<void> callback) override {
    AccessView::detach([this, callback = std::move(callback)](const Result<>&) {
      if (!needs_release()) return callback({});
      get_handle()->change_attachments(
          make_release(generation_),
          lifetime_.guard([this, callback](const Result<proto::AttachmentResult>& result) {
            is_released_ |= result.has_value();
            callback(needs_release() ? tl::unexpected(result.error()) : Result<>());
          }));
    });
  }

 private:
  bool needs_release() const { return !is_released_ && !is_lost(); }

  LibraryAttacher& attacher_;
  const Key key_;
  const uint64_t generation_;
  bool is_released_ = false;
  Lifetime lifetime_;
};

LibraryAttacher::LibraryAttacher(ClientContext& context, Client& client)
    : context_(context), client_(client), deferral_timer_(context.runtime.create_timer([this] {
        for (const std::function<void()>& retry : std::exchange(deferred_attaches_, {})) retry();
      })) {}

void LibraryAttacher::attach_volume(const std::string& name, bool is_forced, Callback callback) {
  const std::optional<Endpoint> endpoint = parse_endpoint(name);
  const std::string volume_name = endpoint ? endpoint->volume_name : name;
  const MonotonicTime start_time = context_.runtime.get_time();
  const auto on_opened = [=, this](const Result<std::shared_ptr<OpenVolume>>& volume) {
    if (!volume) return callback(tl::unexpected(volume.error()));
    const Key key((*volume)->get_info().id, endpoint ? endpoint->token : "");
    if (endpoint && endpoint->volume != key.first) {
      return callback(make_error(ErrorCode::kNotFound, "the endpoint is of a deleted volume '{}'",
                                 volume_name));
    }
    const auto entry = volumes_.find(key);
    const Volume* previous = entry == volumes_.end() ? nullptr : entry->second;
    // Their own timeouts bound the wait for its requests.
    if (previous != nullptr && previous->is_detaching() && previous->has_requests()) {
      deferred_attaches_.emplace_back([=, this] { attach_volume(name, is_forced, callback); });
      return schedule_tick(*deferral_timer_);
    }
    if (entry != volumes_.end() && (previous == nullptr || !previous->get_info().is_closed)) {
      return callback(make_error(ErrorCode::kAttachedElsewhere,
                                 "volume '{}' is already attached to this client", volume_name));
    }
    proto::AttachmentChange change;
    if (endpoint) {
      change.mutable_open_token()->set_token(endpoint->token);
      change.mutable_open_token()->mutable_peer()->set_is_library(true);
      change.mutable_open_token()->mutable_peer()->set_description(context_.options.description);
    } else {
      change.mutable_open_library()->set_description(context_.options.description);
      change.mutable_open_library()->set_is_forced(is_forced);
    }
    VolumeRequest request = make_change_request(std::move(change));
    request.argument = (context_.runtime.get_time() - start_time) / 1ms;
    open_attachment(std::static_pointer_cast<VolumeHandle>(*volume), key, std::move(request),
                    callback);
  };
  // An endpoint names its cell, and so needs no other.
  endpoint ? client_.reopen_volume(volume_name, endpoint->volume, on_opened)
           : client_.open_volume(volume_name, on_opened);
}

void LibraryAttacher::open_attachment(const Handle& handle, const Key& key, VolumeRequest request,
                                      const Callback& callback) {
  volumes_[key] = nullptr;
  send_change(handle, std::move(request), [=, this](const Handle& opened, auto result) {
    if (result)
      return callback(std::make_shared<Volume>(*this, key, opened, get_volume_access(*result)));
    volumes_.erase(key);
    if (key.second.empty() && is_retryable(result.error().code)) release_unknown_generation(opened);
    callback(tl::unexpected(std::move(result.error())));
  });
}

void LibraryAttacher::send_change(
    const Handle& handle, VolumeRequest request,
    std::function<void(const Handle&, Result<proto::AttachmentResult>)> callback) {
  const auto entry = busy_handles_.insert(busy_handles_.end(), handle);
  request.callback =
      Client::Callback<proto::AttachmentResult>([=, this](Result<proto::AttachmentResult> result) {
        const Handle finished = std::move(*entry);
        busy_handles_.erase(entry);
        callback(finished, std::move(result));
      });
  handle->submit(std::move(request));
}

void LibraryAttacher::release_generation(const Handle& handle, uint64_t generation) {
  send_change(handle, make_change_request(make_release(generation)),
              [=, this](const Handle& opened, auto result) {
                if (!result && is_retryable(result.error().code))
                  release_generation(opened, generation);
              });
}

// Once the inspection has succeeded, the abandoned open can no longer take effect.
void LibraryAttacher::release_unknown_generation(const Handle& handle) {
  proto::AttachmentChange change;
  change.mutable_inspect();
  send_change(handle, make_change_request(std::move(change)),
              [this](const Handle& opened, auto result) {
                // A later open replaces the attachment.
                if (volumes_.contains({opened->get_info().id, ""})) return;
                if (!result && is_retryable(result.error().code))
                  release_unknown_generation(opened);
                if (!result) return;
                for (const proto::Attachment& attachment : result->table().attachments()) {
                  if (attachment.kind() == proto::Attachment::LIBRARY &&
                      ClientId{attachment.client()} == context_.id) {
                    release_generation(opened, attachment.generation());
                  }
                }
              });
}

}  // namespace buddy
