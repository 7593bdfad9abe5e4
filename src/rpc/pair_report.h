#pragma once

#include "common/units.h"
#include "health/health.h"
#include "rpc/control.pb.h"

namespace buddy {

// Whether a connected writer of the volume reaches a member. kUnknown if there is no such writer,
// or the member has had no reason for a probe.
enum class WriterPath : uint8_t { kUnknown, kProbing, kMissed, kReached };

// What a member knows about its pair. proto::PartnerRequest describes the fields.
struct PairReport {
  bool has_epoch_ended = false;
  Health partner_health = Health::kHealthy;
  Health client_health = Health::kHealthy;
  bool is_primary_incomplete = false;
  bool is_directed = false;
  bool is_restarted = false;
  bool has_damaged_tail = false;
  bool has_writer_evidence = false;
  bool is_log_refused = false;
  bool has_client_backlog = false;
  Duration age{};
  Duration detection_time{};
  WriterPath writer_path = WriterPath::kUnknown;

  bool operator==(const PairReport&) const = default;

  // The pair acknowledges nothing until this changes.
  bool is_stalled() const { return has_epoch_ended || partner_health == Health::kUnreachable; }
  // The member itself sees a fault.
  bool has_fault() const {
    return has_epoch_ended || partner_health != Health::kHealthy || is_primary_incomplete;
  }
  // A member repeats its report for as long as this holds.
  bool is_needed() const {
    return has_fault() || client_health != Health::kHealthy || has_client_backlog || is_directed;
  }
};

inline void encode_report(const PairReport& report, proto::PartnerRequest& request) {
  request.set_has_epoch_ended(report.has_epoch_ended);
  request.set_partner_health(encode_health(report.partner_health));
  request.set_client_health(encode_health(report.client_health));
  request.set_is_directed(report.is_directed);
  request.set_is_restarted(report.is_restarted);
  request.set_has_damaged_tail(report.has_damaged_tail);
  request.set_has_writer_evidence(report.has_writer_evidence);
  request.set_is_log_refused(report.is_log_refused);
  request.set_has_client_backlog(report.has_client_backlog);
  request.set_age_milliseconds(static_cast<uint32_t>(std::min<Duration>(report.age, 1h) / 1ms));
  request.set_detection_milliseconds(static_cast<uint32_t>(report.detection_time / 1ms));
  request.set_writer_path(static_cast<uint32_t>(report.writer_path));
}

inline PairReport decode_report(const proto::PartnerRequest& request) {
  return {.has_epoch_ended = request.has_epoch_ended(),
          .partner_health = decode_health(request.partner_health()),
          .client_health = decode_health(request.client_health()),
          .is_directed = request.is_directed(),
          .is_restarted = request.is_restarted(),
          .has_damaged_tail = request.has_damaged_tail(),
          .has_writer_evidence = request.has_writer_evidence(),
          .is_log_refused = request.is_log_refused(),
          .has_client_backlog = request.has_client_backlog(),
          .age = 1ms * request.age_milliseconds(),
          .detection_time = 1ms * request.detection_milliseconds(),
          .writer_path = request.writer_path() <= static_cast<uint32_t>(WriterPath::kReached)
                             ? static_cast<WriterPath>(request.writer_path())
                             : WriterPath::kUnknown};
}

}  // namespace buddy
