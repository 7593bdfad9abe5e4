#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <variant>

#include "client/client.h"
#include "common/sequence_ranges.h"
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
    // Until the next call, the requests that overlap `blocks` are not stalled, nor are later ones
    // that overlap those. `blocks` is as in copy_record.h.
    void exempt_blocks(SequenceRanges blocks, Duration now);
    void remove_request(uint64_t request_number, const Result<>& result, Duration now);

    uint64_t number = 0;                     // In the volume's history.
    std::shared_ptr<AttachedVolume> handle;  // Null until the attach succeeds.
    std::unique_ptr<StandbyPhase> standby_phase;
    bool is_detaching = false;
    std::map<uint64_t, Duration> submission_times;  // Of the unfinished requests, by number.
    std::map<uint64_t, SequenceRange> request_blocks;
    std::set<uint64_t> exempt_requests;
    // When the oldest request last succeeded while later ones had to queue behind it.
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
  // The same for a native client. It first takes the volume with `buddy volume attach`, as the
  // writer's replacement or successor.
  void attach_with_token(VolumeId volume, const std::string& name, bool is_migration);
  // Of a responsive client: another user opens the volume, reads for a while and disconnects.
  void start_reader(VolumeId volume, const std::string& name);
  // These two need a usable attachment. Callbacks do not run once the attachment is removed.
  void detach_volume(VolumeId volume);
  void submit_request(VolumeId volume, VolumeHistory::Kind kind, uint64_t first_sector,
                      uint64_t sector_count, Callback callback = {});
  // See Attachment::exempt_blocks.
  void exempt_blocks(VolumeId volume, const SequenceRanges& blocks) {
    attachments_.at(volume).exempt_blocks(blocks, world_.get_time());
  }
  // Destroys the handle, and leaves its unfinished requests with unknown outcomes.
  void drop_attachment(VolumeId volume);

 private:
  struct PendingRequest {
    VolumeId volume;
    uint64_t number;
    uint64_t end_sector;
    Callback callback;
  };

  void create_program() override;
  void destroy_program() override;
  uint64_t begin_attach(VolumeId volume, bool is_forced);
  void open_attachment(VolumeId volume, const std::string& name, bool is_forced,
                       const Callback& callback);
  void start_reading(VolumeId volume, std::shared_ptr<AttachedVolume> handle);
  Result<> fail_request(VolumeId volume, uint64_t number);
  void start_standby_phase(VolumeId volume, std::shared_ptr<AttachedVolume> handle,
                           const Callback& callback);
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
  // `attachment` is 0 for the error of an attach.
  Result<> check_error(VolumeId volume, const Error& error, uint64_t attachment = 0) const;

  Options options_;
  Observations& observations_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Client> reader_client_;
  std::map<VolumeId, Attachment> attachments_;
  std::list<std::unique_ptr<StandbyPhase>> readers_;
};

}  // namespace buddy
