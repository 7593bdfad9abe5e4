#pragma once

// Joins the two records that release 0.3.0 kept of a session. The gateway's has become a marker,
// which does not know its cluster. The volume's has become an attachment, which does not know its
// gateway. Both have the session's random owner number, and neither admits a client by itself.

#include "frontend/exports/marker_record.h"

namespace buddy {

// Whether `table`, which is that of a volume with the marker's identifier, proves that the
// converted marker's client has opened this very volume.
bool is_marker_proven(const MarkerRecord& record, const proto::AttachmentTable& table);

// Whether the marker is that of VOLUME+TAG.
bool is_tag_marker(const MarkerRecord& record);

// The change that gives the marker's attachment its gateway. Empty if none needs one.
std::optional<proto::AttachmentChange> make_former_claim(const MarkerRecord& record,
                                                         const proto::AttachmentTable& table,
                                                         const std::string& gateway);

}  // namespace buddy
