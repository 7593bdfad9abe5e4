#pragma once

#include "common/sequence_ranges.h"
#include "rpc/control.pb.h"

namespace buddy {

using RangeMessages = google::protobuf::RepeatedPtrField<proto::Range>;

inline void encode_ranges(const SequenceRanges& ranges, RangeMessages& messages) {
  for (const SequenceRange& range : ranges.get_ranges()) {
    proto::Range* message = messages.Add();
    message->set_after(range.after);
    message->set_through(range.through);
  }
}

inline SequenceRanges decode_ranges(const RangeMessages& messages) {
  SequenceRanges ranges;
  for (const proto::Range& message : messages) ranges.add({message.after(), message.through()});
  return ranges;
}

}  // namespace buddy
