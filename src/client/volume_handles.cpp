#include "client/volume_handles.h"

namespace buddy {

VolumeRequest make_change_request(proto::AttachmentChange change) {
  return {.operation = Operation::kChangeAttachments,
          .change = std::make_shared<proto::AttachmentChange>(std::move(change))};
}

VolumeHandle::VolumeHandle(Runtime& runtime, std::shared_ptr<VolumeSession> session)
    : runtime_(runtime), session_(std::move(session)), user_(runtime) {
  session_->add_user(user_);
}

void VolumeHandle::change_attachments(proto::AttachmentChange change,
                                      Callback<proto::AttachmentResult> callback) {
  VolumeRequest request = make_change_request(std::move(change));
  request.callback = std::move(callback);
  submit(std::move(request));
}

std::shared_ptr<AttachedVolume> VolumeHandle::create_view(VolumeAccess access) {
  return std::make_shared<AccessView>(shared_from_this(), access);
}

AccessView::AccessView(std::shared_ptr<VolumeHandle> handle, VolumeAccess access)
    : handle_(std::move(handle)), session_(*handle_->session_), user_(handle_->runtime_, access) {
  session_.add_user(user_);
}

VolumeInfo AccessView::get_info() const {
  VolumeInfo info = session_.get_info();
  info.is_closed = is_lost() || (is_detaching() && !has_requests());
  return info;
}

void AccessView::read(uint64_t offset_bytes, uint64_t length_bytes, Callback<Buffer> callback) {
  session_.submit(user_, {Operation::kRead, offset_bytes, length_bytes, {}, std::move(callback)});
}

void AccessView::read_pieces(uint64_t offset_bytes, uint64_t length_bytes,
                             Callback<BufferList> callback) {
  session_.submit(user_, {Operation::kRead, offset_bytes, length_bytes, {}, std::move(callback)});
}

void AccessView::write(uint64_t offset_bytes, Buffer data, Callback<void> callback) {
  const uint64_t length_bytes = data.size();
  session_.submit(
      user_, {Operation::kWrite, offset_bytes, length_bytes, std::move(data), std::move(callback)});
}

void AccessView::write_zeroes(uint64_t offset_bytes, uint64_t length_bytes,
                              Callback<void> callback) {
  session_.submit(user_, {Operation::kZero, offset_bytes, length_bytes, {}, std::move(callback)});
}

void AccessView::provision_zeroes(uint64_t offset_bytes, uint64_t length_bytes,
                                  Callback<void> callback) {
  session_.submit(user_, {Operation::kWrite, offset_bytes, length_bytes, {}, std::move(callback)});
}

void AccessView::write_identified(IdentifiedWrite request, Callback<void> callback) {
  session_.submit(user_,
                  {.operation = request.is_deallocating ? Operation::kZero : Operation::kWrite,
                   .offset_bytes = request.offset_bytes,
                   .length_bytes = request.length_bytes,
                   .data = std::move(request.data),
                   .callback = std::move(callback),
                   .identity = request.identity});
}

void AccessView::get_block_status(uint64_t offset_bytes, uint64_t length_bytes,
                                  Callback<std::vector<BlockStatus>> callback) {
  session_.submit(user_,
                  {Operation::kBlockStatus, offset_bytes, length_bytes, {}, std::move(callback)});
}

}  // namespace buddy
