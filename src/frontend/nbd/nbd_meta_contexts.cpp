#include "frontend/nbd/nbd_meta_contexts.h"

#include <algorithm>

#include "frontend/nbd/nbd_protocol.h"

namespace buddy {
namespace {

std::map<std::string, MetaContext> list_contexts(const SnapshotInfo* snapshot) {
  std::map<std::string, MetaContext> contexts = {{"base:allocation", kAllocationContext}};
  if (snapshot == nullptr) return contexts;
  for (const auto& [name, sequence] : snapshot->earlier_snapshots) {
    contexts["qemu:dirty-bitmap:" + name] = sequence;
    const uint64_t id = snapshot->snapshot_ids.at(name);
    contexts[fmt::format("buddy:changes:{}:{:016x}", name, id)] = sequence;
    if (sequence == snapshot->sequence)
      contexts[fmt::format("buddy:snapshot:{:016x}", id)] = sequence;
  }
  return contexts;
}

}  // namespace

std::vector<std::string> match_meta_contexts(const SnapshotInfo* snapshot,
                                             const std::vector<std::string>& queries,
                                             bool is_listing) {
  std::vector<std::string> names;
  for (const auto& context : list_contexts(snapshot)) {
    const std::string& name = context.first;
    const auto is_match = [&](const std::string& query) {
      return query == name || (is_listing && query.ends_with(':') && name.starts_with(query));
    };
    if ((is_listing && queries.empty()) || std::ranges::any_of(queries, is_match))
      names.push_back(name);
  }
  return names;
}

Result<std::vector<MetaContext>> resolve_meta_contexts(const AttachedVolume& volume,
                                                       const std::vector<std::string>& names) {
  const auto* snapshot = dynamic_cast<const OpenSnapshot*>(&volume);
  const auto known = list_contexts(snapshot != nullptr ? &snapshot->get_snapshot_info() : nullptr);
  std::vector<MetaContext> contexts;
  for (const std::string& name : names) {
    const auto context = known.find(name);
    if (context == known.end()) {
      return make_error(ErrorCode::kNotFound, "the snapshot of context '{}' has been deleted",
                        name);
    }
    contexts.push_back(context->second);
  }
  return contexts;
}

void query_meta_contexts(AttachedVolume& volume, const std::vector<MetaContext>& contexts,
                         uint64_t offset_bytes, uint64_t length_bytes,
                         AttachedVolume::Callback<ContextStatuses> callback,
                         ContextStatuses answered) {
  if (answered.size() == contexts.size()) return callback(std::move(answered));
  const MetaContext context = contexts[answered.size()];
  auto on_status = [=, &volume, &contexts, callback = std::move(callback),
                    answered =
                        std::move(answered)](Result<std::vector<BlockStatus>> statuses) mutable {
    if (!statuses) return callback(tl::unexpected(std::move(statuses.error())));
    answered.push_back(std::move(*statuses));
    query_meta_contexts(volume, contexts, offset_bytes, length_bytes, std::move(callback),
                        std::move(answered));
  };
  if (context == kAllocationContext) {
    return volume.get_block_status(offset_bytes, length_bytes, std::move(on_status));
  }
  dynamic_cast<OpenSnapshot&>(volume).get_changes(context, offset_bytes, length_bytes,
                                                  std::move(on_status));
}

uint32_t get_extent_state(MetaContext context, const BlockStatus& status) {
  if (context == kAllocationContext) return status.is_zero ? nbd::kHoleAndZeroState : 0;
  return status.is_zero ? 0 : nbd::kDirtyState;
}

}  // namespace buddy
