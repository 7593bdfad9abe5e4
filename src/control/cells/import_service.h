#pragma once

// A clone reads its parent, so the parent is in the clone's cell. For the clones of another cell's
// snapshot, that parent is an *import*: a volume that only its primary writes, with one snapshot.
//
// 1. The import is created with a pending snapshot. Its primary copies the source under a rate
//    lease, and only then takes that snapshot.
// 2. The leader then looks the source up again. The same snapshot has existed throughout, so the
//    import has its content, and is *verified*. Only then can it be read or cloned.
//
// The source's cell records nothing. An import is only a cache, so it is deleted whenever it has no
// clone and is in doubt, unused, or without its source.

#include <map>
#include <memory>
#include <optional>

#include "control/membership/server_sessions.h"
#include "control/placement/volume_creator.h"
#include "control/recovery/recovery_planner.h"
#include "rpc/controller_connection.h"

namespace buddy {

class ImportService {
 public:
  ImportService(LeaderContext& context, ServerSessions& sessions, VolumeCreator& creator,
                RecoveryPlanner& planner);

  // In the source's cell. It counts the clones.
  Result<proto::Template> describe_template(const proto::DescribeTemplate& request);
  // Begins the import unless it exists.
  Result<proto::ImportStatus> import_snapshot(const proto::ImportedSnapshot& source);

 private:
  struct Import {
    MonotonicTime use_time;
    MonotonicTime check_time;
    bool is_source_deleted = false;
    bool is_restored = false;
  };

  // One lookup, on a connection of its own, so that the answer follows the check's start.
  struct SourceCheck {
    VolumeId volume{};
    bool was_copied = false;
    MonotonicTime deadline;
    std::unique_ptr<ControllerConnection> connection;
  };

  std::vector<const Volume*> list_imports() const;
  Import& get_import(VolumeId volume);
  void review_imports();
  // Returns whether the import is to be deleted, now or once it has no clone.
  bool discard_if_useless(const Volume& volume);
  void order_copies(const std::vector<const Volume*>& volumes);
  void start_check(const Volume& volume);
  void handle_lookup_answer(const Frame& frame);

  LeaderContext& context_;
  ServerSessions& sessions_;
  VolumeCreator& creator_;
  RecoveryPlanner& planner_;
  // By the template's volume and sequence.
  std::map<std::pair<uint64_t, Sequence>, uint64_t> clone_counts_;
  std::map<VolumeId, Import> imports_;
  // Sources whose import is in the log queue, or has failed recently, with the reply meanwhile.
  std::map<std::pair<uint64_t, Sequence>, std::pair<MonotonicTime, Result<proto::ImportStatus>>>
      recent_replies_;
  // By primary: the configuration for which it has a demand.
  std::map<DiskId, std::pair<VolumeId, Epoch>> orders_;
  std::optional<SourceCheck> check_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
