#pragma once

#include "checkers/content_model.h"
#include "simulator/schedule/lineage_client.h"

namespace buddy {

// Sends random requests to a volume or a snapshot, and compares the results with its ContentModel.
class ModelledVolume {
 public:
  ModelledVolume(LineageClient& client, std::string name, VolumeId id, ContentModel content = {});

  LineageSession& get_session() { return session_; }
  ContentModel& get_content() { return content_; }
  // The candidates grow for as long as the result exists.
  std::shared_ptr<ContentCandidates> observe_content();

  // Submits several requests at once, or first opens a handle. The session is not closing.
  void submit_random_requests();
  // Checks the data and the block status of the first `size_bytes`.
  void check_everything(uint64_t size_bytes);

 private:
  SectorRange generate_range();
  void submit_write(SectorRange range);
  void submit_read(SectorRange range);
  void submit_block_status(SectorRange range);

  LineageClient& client_;
  Random& random_;
  ContentModel content_;
  std::vector<std::weak_ptr<ContentCandidates>> observers_;
  LineageSession session_;
};

}  // namespace buddy
