#include "control/recovery/load_shedder.h"

#include "common/log.h"

namespace buddy {
namespace {

constexpr Duration kSampleInterval = 10s;
// The loads are averages over two minutes, so they mostly reflect the last move by then.
constexpr int kHotScore = 5min / kSampleInterval;
constexpr double kHotLoadFactor = 1.5;
// A move must take this share of the source's load.
constexpr double kMinReliefShare = 0.05;
constexpr Duration kShedVolumeHoldDown = 6h;

}  // namespace

std::optional<LoadShedder::Choice> LoadShedder::update(MonotonicTime now) {
  if (now < next_sample_time_) return std::nullopt;
  next_sample_time_ = now + kSampleInterval;
  std::erase_if(shed_times_,
                [now](const auto& entry) { return now >= entry.second + kShedVolumeHoldDown; });
  update_scores();
  const Disk* source = nullptr;
  for (const auto& [disk, score] : scores_) {
    if (score >= kHotScore && (source == nullptr || get_load(disk) > get_load(source->id)))
      source = context_.get_state().disks.find(disk);
  }
  if (source == nullptr) return std::nullopt;
  // If it has nothing to shed, the next hottest disk has its turn.
  scores_.erase(source->id);
  const std::optional<Choice> choice = choose_move(*source);
  if (!choice) return std::nullopt;
  shed_times_[choice->volume->id] = now;
  log_event(LogLevel::kInfo, "hot_server_sheds_volume", "server={} volume={} to={}",
            source->server->name, choice->volume->name,
            context_.get_state().disks.find(choice->move.to)->server->name);
  return choice;
}

void LoadShedder::update_scores() {
  std::vector<const Disk*> disks;
  double total_load = 0;
  for (const Disk* disk : context_.get_state().disks_by_index) {
    if (!disks_.get_availability(disk->id).accepts_copies) {
      scores_.erase(disk->id);
      continue;
    }
    disks.push_back(disk);
    total_load += get_load(disk->id);
  }
  for (const Disk* disk : disks) {
    const bool is_hot =
        get_load(disk->id) > kHotLoadFactor * total_load / static_cast<double>(disks.size()) &&
        context_.get_disk_load_level(*disk) >= LoadLevel::kBusy;
    int& score = scores_[disk->id];
    score = std::min(score + (is_hot ? 1 : -2), kHotScore + 2);
    if (score <= 0) scores_.erase(disk->id);
  }
}

std::optional<LoadShedder::Choice> LoadShedder::choose_move(const Disk& source) const {
  const ClusterState& state = context_.get_state();
  std::optional<Choice> best;
  double best_relief = kMinReliefShare * get_load(source.id);
  for (const VolumeId id : source.volumes) {
    const Volume& volume = *state.volumes.find(id);
    const VolumeUsage usage = context_.get_usage(volume);
    const bool is_primary = volume.primary == source.id;
    const double relief = usage.write_load + (is_primary ? usage.read_load : 0);
    if (relief <= best_relief || !volume.is_member(source.id) || was_recently_shed(id)) continue;
    // Either member may become the primary, and get the reads.
    const double remaining_load = get_load(source.id) - relief;
    const DiskId other_member = volume.get_other_member(source.id);
    if (is_primary && usage.read_load > 0 &&
        get_load(other_member) + usage.read_load >
            std::max(remaining_load, get_load(other_member) * (1 + kMinReliefShare)))
      continue;
    double best_load = remaining_load * (1 + kMinReliefShare) - usage.write_load - usage.read_load;
    for (const DiskId target : context_.get_partners(other_member)) {
      if (get_load(target) > best_load || !may_move_(volume, source, *state.disks.find(target)))
        continue;
      best_load = get_load(target);
      best_relief = relief;
      best = {&volume, {source.id, target}};
    }
  }
  return best;
}

}  // namespace buddy
