#pragma once

// A test double for the native client, with one volume in memory.

#include <algorithm>
#include <deque>
#include <optional>

#include "client/client.h"
#include "common/check.h"

namespace buddy::test {

// What the test controls and observes. Every name other than "missing" is a volume with this data.
struct MemoryCluster {
  std::vector<std::byte> data;
  // Requests to the volume of this name wait.
  std::string stalled_name;
  // The result of every request, or of every attach.
  std::optional<Error> request_error;
  std::optional<Error> attach_error;
  // Raising it fences the attachment of "disk", as another gateway's attach would.
  uint64_t owner = 0;
  bool is_handover_allowed = false;

  std::vector<bool> attach_force_flags;
  size_t resume_count = 0;
  uint64_t provisioned_bytes = 0;
  std::function<void()> on_reconnect;
  size_t detach_count = 0;
  size_t request_count = 0;
};

// Runs callbacks in submission order, one per timer expiry.
class SerialExecutor {
 public:
  SerialExecutor(Runtime& runtime, std::function<bool()> is_stalled)
      : is_stalled_(std::move(is_stalled)), timer_(runtime.create_timer([this] { run_next(); })) {}

  void post(std::function<void()> callback) {
    callbacks_.push_back(std::move(callback));
    if (!timer_->is_started()) timer_->start(10us);
  }

 private:
  void run_next() {
    if (is_stalled_()) return timer_->start(10ms);
    const std::function<void()> callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    if (!callbacks_.empty()) timer_->start(10us);
    callback();
  }

  std::function<bool()> is_stalled_;
  std::deque<std::function<void()>> callbacks_;
  std::unique_ptr<Timer> timer_;
};

class MemoryVolume final : public AttachedVolume {
 public:
  MemoryVolume(Runtime& runtime, MemoryCluster& cluster, const std::string& name)
      : cluster_(cluster),
        owner_(cluster.owner),
        is_fenceable_(name == "disk"),
        executor_(runtime,
                  [&cluster, name] { return !name.empty() && cluster.stalled_name == name; }),
        control_executor_(runtime, [] { return false; }) {}

  VolumeInfo get_info() const override {
    return {.size_bytes = cluster_.data.size(), .is_closed = is_closed_, .owner = owner_};
  }

  void read(uint64_t offset_bytes, uint64_t length_bytes, Callback<Buffer> callback) override {
    submit(offset_bytes, length_bytes, callback,
           [callback](std::span<std::byte> range) { callback(Buffer::copy_from(range)); });
  }

  void write(uint64_t offset_bytes, Buffer data, Callback<void> callback) override {
    submit(offset_bytes, data.size(), callback, [data, callback](std::span<std::byte> range) {
      std::ranges::copy(data.span(), range.begin());
      callback({});
    });
  }

  void write_zeroes(uint64_t offset_bytes, uint64_t length_bytes,
                    Callback<void> callback) override {
    submit(offset_bytes, length_bytes, callback, [callback](std::span<std::byte> range) {
      std::ranges::fill(range, std::byte{0});
      callback({});
    });
  }

  void provision_zeroes(uint64_t offset_bytes, uint64_t length_bytes,
                        Callback<void> callback) override {
    cluster_.provisioned_bytes += length_bytes;
    write_zeroes(offset_bytes, length_bytes, callback);
  }

  // Exact to the byte.
  void get_block_status(uint64_t offset_bytes, uint64_t length_bytes,
                        Callback<std::vector<BlockStatus>> callback) override {
    CHECK_NE(length_bytes, 0U);
    submit(offset_bytes, length_bytes, callback, [callback](std::span<std::byte> range) {
      std::vector<BlockStatus> statuses;
      for (const std::byte value : range) {
        const bool is_zero = value == std::byte{0};
        if (statuses.empty() || statuses.back().is_zero != is_zero)
          statuses.push_back({0, is_zero});
        ++statuses.back().length_bytes;
      }
      callback(statuses);
    });
  }

  void claim_handover(Callback<void> callback) override {
    control_executor_.post([this, callback] {
      if (check_fence()) return callback(make_error(ErrorCode::kFenced, "fenced"));
      if (std::exchange(cluster_.is_handover_allowed, false)) return callback({});
      callback(make_error(ErrorCode::kAttachedElsewhere, "no handover is allowed"));
    });
  }

  void set_reconnect_handler(std::function<void()> handler) override {
    cluster_.on_reconnect = std::move(handler);
  }

  void detach(Callback<void> callback) override {
    executor_.post([this, callback] {
      ++cluster_.detach_count;
      callback({});
    });
  }

 private:
  template <typename Value, typename Action>
  void submit(uint64_t offset_bytes, uint64_t length_bytes, const Callback<Value>& callback,
              Action action) {
    CHECK_LE(offset_bytes, cluster_.data.size());
    CHECK_LE(length_bytes, cluster_.data.size() - offset_bytes);
    ++cluster_.request_count;
    executor_.post([=, this] {
      if (check_fence()) return callback(make_error(ErrorCode::kFenced, "fenced"));
      if (cluster_.request_error) return callback(tl::unexpected(*cluster_.request_error));
      action(std::span(cluster_.data).subspan(offset_bytes, length_bytes));
    });
  }

  bool check_fence() { return is_closed_ = is_fenceable_ && owner_ != cluster_.owner; }

  MemoryCluster& cluster_;
  const uint64_t owner_;
  const bool is_fenceable_;
  bool is_closed_ = false;
  SerialExecutor executor_;
  SerialExecutor control_executor_;
};

class MemoryClient final : public Client {
 public:
  MemoryClient(Runtime& runtime, MemoryCluster& cluster)
      : runtime_(runtime), cluster_(cluster), executor_(runtime, [] { return false; }) {}

  void attach_volume(const std::string& name, bool is_forced,
                     Callback<std::shared_ptr<AttachedVolume>> callback) override {
    cluster_.attach_force_flags.push_back(is_forced);
    look_up_volume(name, [=, this](const Result<VolumeInfo>& info) {
      if (!info) return callback(tl::unexpected(info.error()));
      if (cluster_.attach_error) return callback(tl::unexpected(*cluster_.attach_error));
      if (name == "disk") ++cluster_.owner;
      callback(std::make_shared<MemoryVolume>(runtime_, cluster_, name));
    });
  }

  void resume_volume(const std::string& name, const ResumeToken& token,
                     Callback<std::shared_ptr<AttachedVolume>> callback) override {
    executor_.post([=, this] {
      if (token.owner != cluster_.owner) return callback(make_error(ErrorCode::kFenced, "fenced"));
      ++cluster_.resume_count;
      callback(std::make_shared<MemoryVolume>(runtime_, cluster_, name));
    });
  }

  void control_attachment(const std::string&, const AttachmentCommand&,
                          Callback<AttachmentStatus> callback) override {
    executor_.post([callback] { callback(AttachmentStatus{}); });
  }

  void look_up_volume(const std::string& name, Callback<VolumeInfo> callback) override {
    executor_.post([=, this] {
      if (name == "missing") return callback(make_error(ErrorCode::kNotFound, "no such volume"));
      callback(VolumeInfo{.size_bytes = cluster_.data.size()});
    });
  }

  void list_volumes(Callback<std::vector<std::string>> callback) override {
    executor_.post([callback] { callback(std::vector<std::string>{"disk", "other"}); });
  }

  void collect_metrics(MetricList&) const override {}

 private:
  Runtime& runtime_;
  MemoryCluster& cluster_;
  SerialExecutor executor_;
};

}  // namespace buddy::test
