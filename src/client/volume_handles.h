#pragma once

#include "client/read_sessions.h"
#include "client/volume_session.h"

namespace buddy {

VolumeRequest make_change_request(proto::AttachmentChange change);

// The application's reference to a session. Its views keep it alive.
class VolumeHandle final : public OpenVolume,
                           public ReadSession,
                           public std::enable_shared_from_this<VolumeHandle> {
 public:
  VolumeHandle(Runtime& runtime, std::shared_ptr<VolumeSession> session);
  ~VolumeHandle() override { session_->remove_user(user_); }

  VolumeInfo get_info() const override { return session_->get_info(); }
  void change_attachments(proto::AttachmentChange change,
                          Callback<proto::AttachmentResult> callback) override;
  std::shared_ptr<AttachedVolume> create_view(VolumeAccess access) override;
  void hold_writes(Callback<uint64_t> callback) override {
    submit({.operation = Operation::kHoldWrites, .callback = std::move(callback)});
  }
  Acknowledgement get_acknowledgement() const override { return session_->get_acknowledgement(); }
  void set_reconnect_handler(std::function<void()> handler) override {
    session_->set_reconnect_handler(std::move(handler));
  }
  // For a request that needs no VolumeAccess.
  void submit(VolumeRequest request) override { session_->submit(user_, std::move(request)); }
  // Of those requests, the unfinished ones.
  size_t count_requests() const { return user_.request_count; }
  const std::optional<VolumeRoute>& get_route() const { return session_->get_route(); }

 private:
  friend class AccessView;

  Runtime& runtime_;
  const std::shared_ptr<VolumeSession> session_;
  SessionUser user_;
};

// The result of OpenVolume::create_view.
class AccessView : public AttachedVolume {
 public:
  AccessView(std::shared_ptr<VolumeHandle> handle, VolumeAccess access);
  ~AccessView() override { session_.remove_user(user_); }

  VolumeInfo get_info() const override;
  void read(uint64_t offset_bytes, uint64_t length_bytes, Callback<Buffer> callback) override;
  void read_pieces(uint64_t offset_bytes, uint64_t length_bytes,
                   Callback<BufferList> callback) override;
  void write(uint64_t offset_bytes, Buffer data, Callback<void> callback) override;
  void write_zeroes(uint64_t offset_bytes, uint64_t length_bytes, Callback<void> callback) override;
  void provision_zeroes(uint64_t offset_bytes, uint64_t length_bytes,
                        Callback<void> callback) override;
  void write_identified(IdentifiedWrite request, Callback<void> callback) override;
  uint64_t allocate_write_number() override { return session_.allocate_write_number(); }
  void confirm_delivery(DeliveredRange delivered, bool needs_notice) override {
    session_.confirm_delivery(user_, delivered, needs_notice);
  }
  void get_block_status(uint64_t offset_bytes, uint64_t length_bytes,
                        Callback<std::vector<BlockStatus>> callback) override;
  void detach(Callback<void> callback) override {
    session_.detach_user(user_, std::move(callback));
  }

  bool is_detaching() const { return user_.detach_time.has_value(); }
  bool has_requests() const { return user_.request_count > 0; }

 protected:
  const std::shared_ptr<VolumeHandle>& get_handle() const { return handle_; }
  // It has been fenced or deleted.
  bool is_lost() const { return user_.close_reason || session_.is_closed(); }

 private:
  const std::shared_ptr<VolumeHandle> handle_;
  VolumeSession& session_;
  SessionUser user_;
};

}  // namespace buddy
