#include "client/snapshot_client.h"

#include "client/completion_queue.h"
#include "client/read_sessions.h"
#include "common/checksum.h"
#include "common/lifetime.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

class SnapshotHandle final : public OpenSnapshot {
 public:
  SnapshotHandle(Runtime& runtime, SnapshotInfo info, std::shared_ptr<ReadSession> session)
      : info_(std::move(info)), session_(std::move(session)), completions_(runtime, run_callback) {}

  const SnapshotInfo& get_snapshot_info() const override { return info_; }
  VolumeInfo get_info() const override {
    return {.id = info_.volume, .size_bytes = info_.size_bytes};
  }

  void read(uint64_t offset_bytes, uint64_t length_bytes, Callback<Buffer> callback) override {
    submit_query({Operation::kRead, offset_bytes, length_bytes}, std::move(callback));
  }
  void read_pieces(uint64_t offset_bytes, uint64_t length_bytes,
                   Callback<BufferList> callback) override {
    submit_query({Operation::kRead, offset_bytes, length_bytes}, std::move(callback));
  }
  void get_block_status(uint64_t offset_bytes, uint64_t length_bytes,
                        Callback<std::vector<BlockStatus>> callback) override {
    submit_query({Operation::kBlockStatus, offset_bytes, length_bytes}, std::move(callback));
  }
  void get_changes(Sequence earlier, uint64_t offset_bytes, uint64_t length_bytes,
                   Callback<std::vector<BlockStatus>> callback) override {
    VolumeRequest request{Operation::kBlockStatus, offset_bytes, length_bytes};
    request.snapshots.earlier = earlier;
    submit_query(std::move(request), std::move(callback));
  }

  void write(uint64_t /*offset_bytes*/, Buffer /*data*/, Callback<void> callback) override {
    refuse_change(std::move(callback));
  }
  void write_zeroes(uint64_t /*offset_bytes*/, uint64_t /*length_bytes*/,
                    Callback<void> callback) override {
    refuse_change(std::move(callback));
  }
  void provision_zeroes(uint64_t /*offset_bytes*/, uint64_t /*length_bytes*/,
                        Callback<void> callback) override {
    refuse_change(std::move(callback));
  }
  void detach(Callback<void> callback) override {
    is_detached_ = true;
    on_idle_.push_back(std::move(callback));
    finish_detaches();
  }

 private:
  template <typename Value>
  void submit_query(VolumeRequest request, Callback<Value> callback) {
    ++query_count_;
    request.callback = Callback<Value>(
        lifetime_.guard([this, callback = std::move(callback)](Result<Value> result) {
          --query_count_;
          finish_detaches();
          callback(std::move(result));
        }));
    request.snapshots.selected = info_.sequence;
    if (info_.is_import) request.flags |= kImportFlag;
    if (is_detached_) {
      request.error = {ErrorCode::kFailedPrecondition, "the snapshot is detached"};
      return completions_.push(std::move(request));
    }
    if (request.offset_bytes <= info_.size_bytes &&
        request.length_bytes <= info_.size_bytes - request.offset_bytes) {
      return session_->submit(std::move(request));
    }
    request.error = {
        ErrorCode::kOutOfRange,
        fmt::format("offset_bytes={} length_bytes={} exceeds the snapshot's size_bytes={}",
                    request.offset_bytes, request.length_bytes, info_.size_bytes)};
    completions_.push(std::move(request));
  }

  void finish_detaches() {
    if (query_count_ > 0) return;
    for (Callback<void>& callback : std::exchange(on_idle_, {}))
      completions_.push({.callback = std::move(callback)});
  }

  void refuse_change(Callback<void> callback) {
    completions_.push({.callback = std::move(callback),
                       .error = Error{ErrorCode::kInvalidArgument, "a snapshot is read-only"}});
  }

  const SnapshotInfo info_;
  const std::shared_ptr<ReadSession> session_;
  CompletionQueue<VolumeRequest> completions_;
  size_t query_count_ = 0;
  bool is_detached_ = false;
  std::vector<Callback<void>> on_idle_;  // Of detach.
  Lifetime lifetime_;
};

// Release 0.2.0 recorded no request_id for a recovered snapshot.
uint64_t get_snapshot_id(VolumeId volume, const proto::VolumeSnapshot& snapshot) {
  if (snapshot.request_id() != 0) return snapshot.request_id();
  const std::array key{to_integer(volume), snapshot.sequence()};
  return compute_checksum(encode_struct(key));
}

Result<SnapshotInfo> decode_route(const std::string& path, const Result<proto::Route>& route) {
  if (!route && route.error().code != ErrorCode::kNotFound) return tl::unexpected(route.error());
  if (!route || !route->has_snapshot()) {
    return make_error(ErrorCode::kNotFound, "snapshot {} does not exist", quote_text(path));
  }
  const proto::SnapshotReference& snapshot = route->snapshot();
  SnapshotInfo info{VolumeId{snapshot.volume()}, snapshot.sequence(), snapshot.size_bytes()};
  for (const proto::VolumeSnapshot& earlier : snapshot.earlier_snapshots()) {
    info.earlier_snapshots[earlier.name()] = earlier.sequence();
    info.snapshot_ids[earlier.name()] = get_snapshot_id(info.volume, earlier);
  }
  return info;
}

class NativeSnapshotClient final : public SnapshotClient {
 public:
  NativeSnapshotClient(Runtime& runtime, ClientOptions options)
      : runtime_(runtime), options_(std::move(options)) {}

  void look_up_snapshot(const std::string& path, Client::Callback<SnapshotInfo> callback) override {
    get_source().look_up_route(
        path, [path, callback = std::move(callback)](const Result<proto::Route>& route) {
          callback(decode_route(path, route));
        });
  }

  std::shared_ptr<OpenSnapshot> open_snapshot(SnapshotInfo info) override {
    std::erase_if(sessions_, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<ReadSession> session = sessions_[info.volume].lock();
    if (!session) sessions_[info.volume] = session = get_source().open_read_session(info.volume);
    return std::make_shared<SnapshotHandle>(runtime_, std::move(info), std::move(session));
  }

 private:
  ReadSessionSource& get_source() {
    if (!source_) source_ = create_read_session_source(runtime_, options_);
    return *source_;
  }

  Runtime& runtime_;
  const ClientOptions options_;
  std::unique_ptr<ReadSessionSource> source_;
  // The snapshots of one volume share a session.
  std::map<VolumeId, std::weak_ptr<ReadSession>> sessions_;
};

}  // namespace

std::unique_ptr<SnapshotClient> create_snapshot_client(Runtime& runtime, ClientOptions options) {
  // The zone would attract the primaries of volumes that another client has attached.
  options.zone.clear();
  return std::make_unique<NativeSnapshotClient>(runtime, std::move(options));
}

}  // namespace buddy
