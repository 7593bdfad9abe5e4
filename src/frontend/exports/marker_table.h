#pragma once

// Rule B8. A client reconnects by name alone, so a marker remembers what the name meant for as long
// as its client may return. A process's marker also makes the gateway report that process's exit,
// even after a restart or a reboot.
//
// A marker is durable before its client's attachment exists, and is deleted after it.

#include <list>
#include <map>
#include <memory>

#include "frontend/exports/marker_record.h"
#include "frontend/exports/retried_change.h"
#include "runtime/slot_file.h"

namespace buddy {

class MarkerTable {
 public:
  struct Marker {
    enum class State {
      kInUse,         // use_count is above 0.
      kDisconnected,  // Its client may return.
      kExited,        // Its process has exited, and the volume is being told.
      kRemoved,
    };

    MarkerRecord record;
    size_t slot = 0;
    State state = State::kInUse;
    size_t use_count = 0;
    // A connection has ended without proof that its client has, so the marker outlasts its uses.
    bool may_client_return = false;
    // The volume may have its ReaderRecord, which is removed with it.
    bool may_have_reader_record = false;
    std::unique_ptr<ProcessWatch> exit_watch;    // Only in kDisconnected.
    std::unique_ptr<RetriedChange> exit_report;  // Only in kExited.
    // For a converted marker. An idle client's attachment needs its gateway too, for a fence and
    // for a key without self-attach.
    std::unique_ptr<RetriedChange> former_claim;
    std::unique_ptr<RetriedChange> reader_addition;  // See record_reader_later.
  };

  MarkerTable(Runtime& runtime, Client& client, std::string gateway_name);

  // Starts to load the file. While is_loading(), call no other method but continue_use.
  Result<> open_file(const std::string& path);
  bool is_loading() const { return !load_result_; }
  // Forgets the markers, and leaves the file to another process once it is durable. Then runs
  // `on_closed`, possibly inside this call. The table is unusable afterwards.
  void close_file(const std::function<void()>& on_closed);
  // After a failure, the markers are unknown, so no name that needs one may be opened.
  const Result<>& get_load_result() const { return load_result_.value(); }
  bool is_usable() const { return !is_loading() && get_load_result().has_value(); }

  // Fails if a peer with `process`, or an unidentified one, may be the client of a marker for
  // which the name has meant something other than `identity`.
  Result<> check_peer(const std::string& name, const std::optional<ProcessId>& process,
                      const ExportIdentity& identity) const;
  // A claim that one of the name's converted markers has yet to make. See former_claim.h.
  std::optional<proto::AttachmentChange> find_former_claim(
      const std::string& name, const proto::AttachmentTable& table) const;
  // Completes the converted markers that `table` proves. Call it once no claim remains.
  void prove_markers(const std::string& name, const ExportIdentity& identity,
                     const proto::AttachmentTable& table);
  // Voids the markers of the name that an `unlock` has provably followed, and records `current` in
  // the others. Call it before check_peer.
  void apply_unlocks(const std::string& name, const ExportIdentity& identity,
                     const UnlockState& current, const proto::AttachmentTable& table);
  // Rule B9 for a former tag, whose process only this gateway's session file has recorded.
  Result<> check_tag_user(const std::string& name, const std::optional<ProcessId>& process) const;
  // The volume that the process has opened under the name, or 0.
  VolumeId find_volume(const std::string& name, const ProcessId& process) const;
  // Whether the process has provably exited. Only its marker proves that for an earlier boot.
  bool has_exited(const std::string& name, const ProcessId& process) const;

  // Rule B11, for the unidentified readers of the name at this gateway.
  proto::ReaderRecord make_reader_record(const std::string& name,
                                         const ExportIdentity& identity) const;

  // Repeats the addition of the marker's ReaderRecord until that is committed, also after a
  // restart.
  void record_reader_later(Marker& marker);

  // Requires that check_peer succeeds. Call end_use for the result.
  std::shared_ptr<Marker> begin_use(const MarkerRecord& record);
  // Like begin_use, for a use that the gateway's previous process has begun. Requires is_loading().
  // The marker stays in kRemoved if the file lacks it.
  std::shared_ptr<Marker> continue_use(const std::string& name,
                                       const std::optional<ProcessId>& process,
                                       bool may_client_return);
  void end_use(const std::shared_ptr<Marker>& marker, bool may_client_return);
  // For a marker in use: no `unlock` up to this observation concerns its client.
  void record_check(Marker& marker, const UnlockState& current);

  // As in SlotFile.
  void call_when_durable(SlotFile::Callback callback);
  void verify_file();

 private:
  using Key = std::pair<std::string, std::optional<ProcessId>>;

  Result<> load_markers(const Result<SlotFile::RecordMap>& records);
  std::vector<std::shared_ptr<Marker>> list_markers(const std::string& name) const;
  bool has_exited(const Marker& marker) const;
  void await_exit(Marker& marker);
  void report_exit(const MarkerRecord& record, const RetriedChange::Callback& callback);
  void add_reader_record(const MarkerRecord& record, const RetriedChange::Callback& callback);
  void remove_reader_record(const MarkerRecord& record);
  void send_former_claim(const MarkerRecord& record, const RetriedChange::Callback& callback);
  void send_change(const MarkerRecord& record, const proto::AttachmentChange& change,
                   const RetriedChange::Callback& callback);
  void send_reader_removal(const MarkerRecord& record, const RetriedChange::Callback& callback);
  void send_to_volume(const std::shared_ptr<OpenVolume>& volume,
                      const proto::AttachmentChange& change,
                      const RetriedChange::Callback& callback);
  void remove_marker(Marker& marker);

  Runtime& runtime_;
  Client& client_;
  const std::string gateway_name_;
  std::unique_ptr<SlotFile> file_;
  std::optional<Result<>> load_result_;
  std::map<Key, std::shared_ptr<Marker>> markers_;
  std::map<Key, std::shared_ptr<Marker>> continued_markers_;  // Only while is_loading().
  std::map<std::string, std::unique_ptr<RetriedChange>> reader_removals_;  // By export name.
  // Those that have a change in flight.
  std::list<std::shared_ptr<OpenVolume>> reporting_volumes_;
  const std::unique_ptr<Timer> verify_timer_;
};

}  // namespace buddy
