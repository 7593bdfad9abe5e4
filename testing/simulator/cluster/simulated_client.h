#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <variant>

#include "client/client.h"
#include "simulator/cluster/nbd_guest.h"
#include "simulator/cluster/observations.h"
#include "simulator/cluster/simulated_process.h"
#include "simulator/cluster/standby_phase.h"

namespace buddy {

// A process with the production client library, or an NBD guest. It records every request in its
// volume's history.
class SimulatedClient final : public SimulatedProcess {
 public:
  using Callback = std::function<void(const Result<>&)>;

  using Options = std::variant<ClientOptions, GuestOptions>;

  struct Attachment {
    // The true time since which some request has been waiting for service, if any has.
    std::optional<Duration> get_stall_start_time() const;

    uint64_t number = 0;                     // In the volume's history.
    std::shared_ptr<AttachedVolume> handle;  // Null until the attach succeeds.
    std::unique_ptr<StandbyPhase> standby_phase;
    bool is_detaching = false;
    std::map<uint64_t, Duration> submission_times;  // Of the unfinished requests, by number.
    // When the oldest request last succeeded. Later ones may have been queued behind it.
    Duration progress_time{};
    // The submission of the first request that has timed out since the latest success.
    std::optional<Duration> first_timeout_submission_time;
  };

  SimulatedClient(SimulatedWorld& world, std::string name, Options options,
                  Observations& observations)
      : SimulatedProcess(world, std::move(name)),
        options_(std::move(options)),
        observations_(observations) {}

  bool is_guest() const { return std::holds_alternative<GuestOptions>(options_); }
  // Includes attaches in progress. A fenced attachment is removed when its last request has failed.
  const std::map<VolumeId, Attachment>& get_attachments() const { return attachments_; }
  // Null unless requests may be submitted.
  const Attachment* find_usable_attachment(VolumeId volume) const;

  // The process is responsive, and has no attachment of `volume`.
  void attach_volume(VolumeId volume, const std::string& name, bool is_forced,
                     Callback callback = {});
  // These two need a usable attachment. Callbacks do not run once the attachment is removed.
  void detach_volume(VolumeId volume);
  void submit_request(VolumeId volume, VolumeHistory::Kind kind, uint64_t first_sector,
                      uint64_t sector_count, Callback callback = {});
  // Destroys the handle, and leaves its unfinished requests with unknown outcomes.
  void drop_attachment(VolumeId volume);

 private:
  struct PendingRequest {
    VolumeId volume;
    uint64_t number;
    Callback callback;
  };

  void create_program() override;
  void destroy_program() override;
  void finish_attach(VolumeId volume, Result<std::shared_ptr<AttachedVolume>> handle,
                     const Callback& callback);
  void send_request(AttachedVolume& handle, const VolumeHistory::Request& request,
                    PendingRequest pending);
  // `record_success` enters a successful outcome in the history.
  template <typename Value, typename RecordSuccess>
  AttachedVolume::Callback<Value> make_completion(PendingRequest pending,
                                                  RecordSuccess record_success);
  void finish_request(const PendingRequest& pending, const Result<>& result);
  void record_check(VolumeId volume, const Result<>& result);
  Result<> check_error(VolumeId volume, const Error& error) const;

  Options options_;
  Observations& observations_;
  std::unique_ptr<Client> client_;
  std::map<VolumeId, Attachment> attachments_;
};

}  // namespace buddy
