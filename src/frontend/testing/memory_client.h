#pragma once

// A test double for the native client, with one volume in memory.

#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "client/client.h"
#include "common/check.h"
#include "replication/role/client_table.h"

namespace buddy::test {

// What the test controls and observes. Every name other than "missing" is a volume with this data.
struct MemoryCluster {
  std::vector<std::byte> data;
  uint64_t max_bytes_per_second = 0;  // Reported, and not enforced.
  // Requests to the volume of this name wait.
  std::string stalled_name;
  // The result of every request, of every request for a claim, or of every record.
  std::optional<Error> request_error;
  std::optional<Error> claim_error;
  std::optional<Error> record_error;
  // By name. A new number from generate_owner fences the writer, as another gateway's would.
  std::map<std::string, uint64_t> owners;
  std::map<std::string, ClientTable> client_tables;
  uint64_t last_owner = 0;
  bool is_handover_allowed = false;
  std::function<void()> before_attach = [] {};

  uint64_t generate_owner() { return ++last_owner; }

  std::vector<bool> attach_force_flags;
  uint64_t provisioned_bytes = 0;
  std::function<void()> on_reconnect;
  size_t detach_count = 0;
  size_t inspect_count = 0;
  size_t lookup_count = 0;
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

class MemoryVolume final : public OpenVolume {
 public:
  MemoryVolume(Runtime& runtime, MemoryCluster& cluster, const std::string& name)
      : cluster_(cluster),
        owner_(cluster.owners[name]),
        clients_(cluster.client_tables[name]),
        id_(VolumeId{std::hash<std::string>()(name)}),
        executor_(runtime,
                  [&cluster, name] { return !name.empty() && cluster.stalled_name == name; }),
        control_executor_(runtime, [] { return false; }) {}

  VolumeInfo get_info() const override {
    VolumeInfo info{.id = id_, .size_bytes = cluster_.data.size(), .owner = known_owner_};
    info.max_bytes_per_second = cluster_.max_bytes_per_second;
    return info;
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

  void request_claim(const ClaimOptions& options, Callback<ClaimGrant> callback) override {
    control_executor_.post([=, this] {
      if (cluster_.claim_error) return callback(tl::unexpected(*cluster_.claim_error));
      known_owner_ = owner_;
      const bool is_granted = cluster_.is_handover_allowed || !is_in_use(options);
      const WriteClaim& shared_claim = options.request.shared_claim;
      callback(ClaimGrant{
          .claim = {.owner = cluster_.generate_owner(),
                    .owner_limit = is_granted ? owner_ + 1 : 0,
                    .sequence = cluster_.is_handover_allowed ? kMaxSequence : 0},
          .is_shared_claim_valid = shared_claim.is_granted() && shared_claim.is_current(owner_),
          .records = clients_.list_records(options.request.key)});
    });
  }

  void record_client(const ClientRecord& record, Callback<void> callback) override {
    control_executor_.post([=, this] {
      if (cluster_.record_error) return callback(tl::unexpected(*cluster_.record_error));
      clients_.update_record(record, owner_);
      callback({});
    });
  }

  void attach(const WriteClaim& claim, const ClaimOptions& options,
              Callback<void> callback) override {
    cluster_.attach_force_flags.push_back(options.is_forced);
    control_executor_.post([=, this] {
      cluster_.before_attach();
      known_owner_ = owner_;
      if (!claim.is_current(owner_)) return callback(make_error(ErrorCode::kFenced, "fenced"));
      if (is_in_use(options) && !claim.is_handover()) {
        return callback(make_error(ErrorCode::kAttachedElsewhere, "in use"));
      }
      known_owner_ = attached_owner_ = owner_ = claim.owner;
      clients_.record_attach(owner_);
      callback({});
    });
  }

  void inspect_attachment(bool /*is_idle*/, bool /*has_no_writer*/,
                          Callback<AttachmentStatus> callback) override {
    ++cluster_.inspect_count;
    control_executor_.post([=, this] {
      known_owner_ = owner_;
      callback(AttachmentStatus{});
    });
  }

  void announce_moved_owner(uint64_t /*owner*/, bool /*is_standby*/,
                            Callback<AttachmentStatus> callback) override {
    control_executor_.post([=] { callback(AttachmentStatus{}); });
  }

  void set_reconnect_handler(std::function<void()> handler) override {
    cluster_.on_reconnect = std::move(handler);
  }

  void abandon_writes() override {}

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
      known_owner_ = owner_;
      if (std::is_void_v<Value> && attached_owner_ != owner_) {
        return callback(make_error(ErrorCode::kFenced, "fenced"));
      }
      if (cluster_.request_error) return callback(tl::unexpected(*cluster_.request_error));
      action(std::span(cluster_.data).subspan(offset_bytes, length_bytes));
    });
  }

  bool is_in_use(const ClaimOptions& options) const {
    return options.has_other_writer && attached_owner_ == owner_;
  }

  MemoryCluster& cluster_;
  uint64_t& owner_;
  ClientTable& clients_;
  const VolumeId id_;
  uint64_t known_owner_ = 0;
  uint64_t attached_owner_ = 0;
  SerialExecutor executor_;
  SerialExecutor control_executor_;
};

class MemoryClient final : public Client {
 public:
  MemoryClient(Runtime& runtime, MemoryCluster& cluster)
      : runtime_(runtime), cluster_(cluster), executor_(runtime, [] { return false; }) {}

  void attach_volume(const std::string&, bool, Callback<std::shared_ptr<AttachedVolume>>) override {
    fail_check(__FILE__, __LINE__, "a gateway only opens volumes");
  }

  void open_volume(const std::string& name,
                   Callback<std::shared_ptr<OpenVolume>> callback) override {
    look_up_volume(name, [=, this](const Result<VolumeInfo>& info) {
      if (!info) return callback(tl::unexpected(info.error()));
      callback(std::make_shared<MemoryVolume>(runtime_, cluster_, name));
    });
  }

  void control_attachment(const std::string&, const AttachmentCommand&,
                          Callback<AttachmentStatus> callback) override {
    executor_.post([callback] { callback(AttachmentStatus{}); });
  }

  void look_up_volume(const std::string& name, Callback<VolumeInfo> callback) override {
    ++cluster_.lookup_count;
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
