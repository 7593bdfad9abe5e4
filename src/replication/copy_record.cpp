#include "replication/copy_record.h"

#include "common/check.h"

namespace buddy {
namespace {

proto::CopyRecord load_record(const CopyState* copy) {
  proto::CopyRecord record;
  if (copy != nullptr) CHECK(record.ParseFromString(copy->record));
  return record;
}

}  // namespace

void record_view(Store& store, const proto::VolumeView& view) {
  const VolumeId volume{view.volume()};
  const CopyState* copy = store.find_copy(volume);
  if (copy == nullptr || !copy->exists) return;
  proto::CopyRecord record = load_record(copy);
  if (view.epoch() < record.view().epoch()) return;
  *record.mutable_view() = view;
  const std::string bytes = record.SerializeAsString();
  if (bytes != copy->record) store.set_copy_record(volume, bytes);
}

void record_proposal(Store& store, const proto::Grant& grant) {
  const VolumeId volume{grant.volume()};
  proto::CopyRecord record = load_record(store.find_copy(volume));
  record.set_proposed_epoch(grant.epoch());
  record.set_proposed_candidate(grant.candidate());
  store.set_copy_record(volume, record.SerializeAsString());
}

}  // namespace buddy
