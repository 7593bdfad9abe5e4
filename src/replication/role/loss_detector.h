#pragma once

#include <vector>

#include "replication/role/attachment_log.h"

namespace buddy {

// Fences a writer that has seen an entry committed which the log lacks, and reports the loss. The
// writer's memory of the volume, such as a file system's cache, no longer matches its blocks. The
// fence is in the log, so it outlasts that evidence.
class LossDetector {
 public:
  LossDetector(ReplicaHost& host, const PrimaryLog& log, AttachmentLog& attachments)
      : host_(host), log_(log), attachments_(attachments) {}

  // Call it before any other use of a request. Returns false if that shows a loss, and the log
  // cannot take the fence now.
  [[nodiscard]] bool check_request(const PendingRequest& request);
  // The payload of a kFenced for `generation`. Empty unless this object has fenced it.
  Buffer describe_fence(uint64_t generation) const;

  void poll();
  bool is_settled() const { return !is_report_due_; }

 private:
  ReplicaHost& host_;
  const PrimaryLog& log_;
  AttachmentLog& attachments_;
  std::vector<uint64_t> fenced_generations_;
  bool is_report_due_ = false;
  uint64_t report_session_ = 0;
  MonotonicTime report_time_{};
};

}  // namespace buddy
