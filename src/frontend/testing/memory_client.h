#pragma once

// A test double for the native client, with the real rules of attachments and one array of data.

#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "attachment/attachment_rules.h"
#include "client/client.h"
#include "common/check.h"
#include "common/lifetime.h"

namespace buddy::test {

// What the test controls and observes. Every name other than "missing" is a volume with this data.
struct MemoryCluster {
  struct Volume {
    VolumeId id{};
    proto::AttachmentTable table;
    bool is_deleted = false;
  };

  const std::shared_ptr<Volume>& get_volume(const std::string& name) {
    std::shared_ptr<Volume>& volume = volumes[name];
    if (volume == nullptr) volume = std::make_shared<Volume>(Volume{VolumeId{++last_number}});
    return volume;
  }

  // The name means a new volume afterwards.
  void delete_volume(const std::string& name) {
    get_volume(name)->is_deleted = true;
    volumes.erase(name);
  }

  Result<proto::AttachmentResult> apply_change(Volume& volume, proto::AttachmentChange change,
                                               ClientId client = {}) {
    change.set_id(++last_number);
    change.set_expected_version(volume.table.version());
    change.set_volume_name("disk");
    const ChangeDecision decision = decide_change(
        volume.table, change,
        {client, [](ClientId) { return Liveness::kAlive; }, [&] { return ++last_number; }});
    if (decision.action == ChangeDecision::Action::kCommit) volume.table = decision.table;
    const proto::AttachmentResult& result = decision.result;
    if (result.error_code() == 0) return result;
    return tl::unexpected(Error{ErrorCode{result.error_code()}, result.error_message()});
  }

  std::vector<std::byte> data;
  uint64_t cluster_id = 1;
  uint64_t max_bytes_per_second = 0;  // Reported, and not enforced.
  // Requests to the volume of this name wait.
  std::string stalled_name;
  // The result of every request, and of every change of these kinds.
  std::optional<Error> request_error;
  std::map<proto::AttachmentChange::KindCase, Error> change_errors;
  std::function<void(const proto::AttachmentChange&)> before_change = [](const auto&) {};

  std::map<std::string, std::shared_ptr<Volume>> volumes;
  uint64_t last_number = 0;
  uint64_t provisioned_bytes = 0;
  std::function<void()> on_reconnect;
  size_t change_count = 0;
  size_t request_count = 0;
};

[[noreturn]] inline void fail_unsupported() {
  fail_check(__FILE__, __LINE__, "a gateway does not use this operation");
}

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

class MemoryVolume final : public OpenVolume, public std::enable_shared_from_this<MemoryVolume> {
 public:
  MemoryVolume(Runtime& runtime, MemoryCluster& cluster, const std::string& name, ClientId client)
      : cluster_(cluster),
        volume_(cluster.get_volume(name)),
        client_(client),
        executor_(runtime,
                  [&cluster, name] { return !name.empty() && cluster.stalled_name == name; }),
        change_executor_(runtime, [] { return false; }) {}

  VolumeInfo get_info() const override {
    return {.id = volume_->id,
            .cluster_id = cluster_.cluster_id,
            .size_bytes = cluster_.data.size(),
            .is_closed = volume_->is_deleted,
            .max_bytes_per_second = cluster_.max_bytes_per_second};
  }

  void change_attachments(proto::AttachmentChange change,
                          Callback<proto::AttachmentResult> callback) override {
    ++cluster_.change_count;
    change_executor_.post([=, this] {
      cluster_.before_change(change);
      if (volume_->is_deleted) return callback(make_error(ErrorCode::kNotFound, "deleted"));
      const auto error = cluster_.change_errors.find(change.kind_case());
      if (error != cluster_.change_errors.end()) return callback(tl::unexpected(error->second));
      callback(cluster_.apply_change(*volume_, change, client_));
    });
  }

  std::shared_ptr<AttachedVolume> create_view(VolumeAccess access) override;
  void hold_writes(Callback<uint64_t>) override { fail_unsupported(); }

  void set_reconnect_handler(std::function<void()> handler) override {
    cluster_.on_reconnect = std::move(handler);
  }

 private:
  friend class MemoryView;

  Result<> admit_request(VolumeAccess access, bool is_write) const {
    proto::AttachmentTable& table = volume_->table;
    if (volume_->is_deleted) return make_error(ErrorCode::kNotFound, "deleted");
    switch ((is_write ? check_write : check_read)(table, client_, access)) {
      case AccessDecision::kFenced:
        return make_error(ErrorCode::kFenced, "fenced");
      case AccessDecision::kReadOnly:
        return make_error(ErrorCode::kAttachedElsewhere, "read-only");
      case AccessDecision::kNeedsPromotion:
        table = admit_first_write(table, access);
        break;
      case AccessDecision::kAllowed:
        break;
    }
    if (cluster_.request_error) return tl::unexpected(*cluster_.request_error);
    return {};
  }

  MemoryCluster& cluster_;
  const std::shared_ptr<MemoryCluster::Volume> volume_;
  const ClientId client_;
  SerialExecutor executor_;
  SerialExecutor change_executor_;
};

class MemoryView final : public AttachedVolume {
 public:
  MemoryView(std::shared_ptr<MemoryVolume> volume, VolumeAccess access)
      : volume_(std::move(volume)), cluster_(volume_->cluster_), access_(access) {}

  VolumeInfo get_info() const override { return volume_->get_info(); }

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

  void detach(Callback<void> /*callback*/) override { fail_unsupported(); }

 private:
  template <typename Value, typename Action>
  void submit(uint64_t offset_bytes, uint64_t length_bytes, const Callback<Value>& callback,
              Action action) {
    CHECK_LE(offset_bytes, cluster_.data.size());
    CHECK_LE(length_bytes, cluster_.data.size() - offset_bytes);
    ++cluster_.request_count;
    volume_->executor_.post(lifetime_.guard([=, this] {
      const Result<> result = volume_->admit_request(access_, std::is_void_v<Value>);
      if (!result) return callback(tl::unexpected(result.error()));
      action(std::span(cluster_.data).subspan(offset_bytes, length_bytes));
    }));
  }

  const std::shared_ptr<MemoryVolume> volume_;
  MemoryCluster& cluster_;
  const VolumeAccess access_;
  Lifetime lifetime_;
};

inline std::shared_ptr<AttachedVolume> MemoryVolume::create_view(VolumeAccess access) {
  return std::make_shared<MemoryView>(shared_from_this(), access);
}

class MemoryClient final : public Client {
 public:
  MemoryClient(Runtime& runtime, MemoryCluster& cluster)
      : runtime_(runtime), cluster_(cluster), id_{++cluster.last_number}, executor_(runtime, [] {
          return false;
        }) {}

  void open_volume(const std::string& name,
                   Callback<std::shared_ptr<OpenVolume>> callback) override {
    executor_.post([=, this] {
      if (name == "missing") return callback(make_error(ErrorCode::kNotFound, "no such volume"));
      std::weak_ptr<MemoryVolume>& entry = open_volumes_[cluster_.get_volume(name)->id];
      std::shared_ptr<MemoryVolume> volume = entry.lock();
      if (!volume) entry = volume = std::make_shared<MemoryVolume>(runtime_, cluster_, name, id_);
      callback(volume);
    });
  }

  void attach_volume(const std::string&, bool, Callback<std::shared_ptr<AttachedVolume>>) override {
    fail_unsupported();
  }
  void change_attachments(const std::string&, proto::AttachmentChange,
                          Callback<proto::AttachmentResult>) override {
    fail_unsupported();
  }
  void reserve_volume(const std::string&, VolumeId, bool, Callback<VolumeReservation>) override {
    fail_unsupported();
  }
  void request_reconnect(const std::string&, VolumeId, Callback<void>) override {
    fail_unsupported();
  }
  void look_up_volume(const std::string&, Callback<VolumeInfo>) override { fail_unsupported(); }

  void list_volumes(Callback<std::vector<std::string>> callback) override {
    executor_.post([callback] { callback(std::vector<std::string>{"disk", "other"}); });
  }

  void collect_metrics(MetricList&) const override {}

 private:
  Runtime& runtime_;
  MemoryCluster& cluster_;
  const ClientId id_;
  std::map<VolumeId, std::weak_ptr<MemoryVolume>> open_volumes_;
  SerialExecutor executor_;
};

}  // namespace buddy::test
