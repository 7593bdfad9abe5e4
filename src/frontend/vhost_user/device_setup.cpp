#include "frontend/vhost_user/device_setup.h"

#include <algorithm>
#include <filesystem>

namespace buddy::vhost_user {
namespace {

Result<FileDescriptor> take_descriptor(Message& message) {
  if (message.descriptors.size() == 1) return std::move(message.descriptors.front());
  return make_error(ErrorCode::kProtocolViolation, "the message has {} descriptors, expected 1",
                    message.descriptors.size());
}

// Another kind of file could be readable forever, or store what is written to it.
Result<FileDescriptor> take_event(Message& message) {
  Result<FileDescriptor> event = take_descriptor(message);
  RETURN_IF_ERROR(event);
  std::error_code error;
  const auto kind =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", event->get()), error);
  if (kind == "anon_inode:[eventfd]") return event;
  return make_error(ErrorCode::kProtocolViolation, "the descriptor is no eventfd");
}

void list_queue_settings(const Virtqueue& queue, std::vector<DeviceSetup::Setting>& list) {
  const Virtqueue::Settings& settings = queue.get_settings();
  const uint32_t index = queue.get_index();
  if (settings.size != 0)
    list.push_back({kSetRingSize, encode_payload(RingState{index, settings.size})});
  RingAddresses addresses = settings.addresses;
  addresses.index = index;
  list.push_back({kSetRingAddresses, encode_payload(addresses)});
  list.push_back({kSetRingBase, encode_payload(RingState{index, queue.get_base()})});
  list.push_back(
      {kSetRingEnabled, encode_payload(RingState{index, settings.is_enabled ? 1U : 0U})});
  for (const auto& [request, event] : {std::pair(kSetRingCall, settings.call.get()),
                                       std::pair(kSetRingKick, settings.kick.get())}) {
    if (event != nullptr)
      list.push_back({request, encode_payload(uint64_t{index}), {event->get()}});
  }
}

}  // namespace

Result<> DeviceSetup::apply_setting(Message& message) {
  switch (message.header.request) {
    case kSetFeatures:
      return decode_payload<uint64_t>(message.payload).and_then([this](uint64_t features) {
        return set_features(features);
      });
    case kSetMemoryTable:
      return set_memory_table(message);
    case kSetLogBase:
      return set_log(message);
    case kSetInflightFile:
      return set_inflight_file(message);
    case kSetBackEndChannel:
      return take_descriptor(message).map(
          [this](FileDescriptor channel) { back_end_channel_ = std::move(channel); });
    case kSetRingSize:
    case kSetRingBase:
    case kSetRingEnabled:
      return set_ring_value(message);
    case kSetRingAddresses:
      return set_ring_addresses(message);
    case kSetRingKick:
    case kSetRingCall:
      return set_ring_event(message);
    // The only writable configuration is the cache mode, and every write is durable in both.
    case kSetConfig:
    case kSetProtocolFeatures:
    case kSetOwner:
    case kResetOwner:
    case kSetLogEvent:
    case kSetRingError:
      return {};
    default:
      return make_error(ErrorCode::kProtocolViolation, "the request is not supported");
  }
}

Result<> DeviceSetup::set_features(uint64_t features) {
  constexpr uint64_t kOtherLayoutFeatures =
      1ULL << VIRTIO_F_RING_PACKED | 1ULL << VIRTIO_F_ACCESS_PLATFORM;
  if ((features & kOtherLayoutFeatures) != 0) {
    return make_error(ErrorCode::kProtocolViolation,
                      "features={:#x} has packed rings or an IOMMU, which were not offered",
                      features);
  }
  features_ = features;
  memory_.set_logging((features & kLogAllFeature) != 0);
  handle_logging_change();
  return {};
}

Result<> DeviceSetup::set_memory_table(Message& message) {
  ByteSpan payload = message.payload;
  MemoryTableHeader header;
  std::vector<MemoryRegion> regions(message.descriptors.size());
  const auto consume_region = [&](MemoryRegion& region) { return consume_struct(payload, region); };
  if (!consume_struct(payload, header) || header.region_count != regions.size() ||
      !std::ranges::all_of(regions, consume_region)) {
    return make_error(ErrorCode::kProtocolViolation,
                      "a memory table of {} bytes has region_count={} and {} descriptors",
                      message.payload.size(), header.region_count, regions.size());
  }
  RETURN_IF_ERROR(memory_.set_regions(regions, message.descriptors));
  for (auto& [index, queue] : device_.get_queues()) {
    if (queue.get_state() != Virtqueue::State::kStopped) RETURN_IF_ERROR(queue.locate_rings());
  }
  return {};
}

Result<> DeviceSetup::set_log(Message& message) {
  Result<FileRange> range = decode_payload<FileRange>(message.payload);
  RETURN_IF_ERROR(range);
  Result<FileDescriptor> file = take_descriptor(message);
  RETURN_IF_ERROR(file);
  // Only a front end that connects during a migration starts a queue before it passes its log. It
  // has discarded the log of its previous connection, with the pages that it had yet to send again.
  const bool has_lost_log = memory_.is_awaiting_log() && has_started_queue();
  RETURN_IF_ERROR(memory_.set_log(*range, std::move(*file)));
  if (has_lost_log) memory_.log_all_pages();
  handle_logging_change();
  return {};
}

Result<> DeviceSetup::set_inflight_file(Message& message) {
  Result<InflightDescription> description = decode_payload<InflightDescription>(message.payload);
  RETURN_IF_ERROR(description);
  Result<FileDescriptor> file = take_descriptor(message);
  RETURN_IF_ERROR(file);
  if (has_started_queue()) return make_error(ErrorCode::kProtocolViolation, "a queue has started");
  return inflight_region_.map_file(memory_, *description, std::move(*file));
}

Result<> DeviceSetup::set_ring_value(const Message& message) {
  Result<RingState> state = decode_payload<RingState>(message.payload);
  RETURN_IF_ERROR(state);
  Result<Virtqueue*> found = get_queue(state->index);
  RETURN_IF_ERROR(found);
  Virtqueue& queue = **found;
  const bool is_stopped = queue.get_state() == Virtqueue::State::kStopped;
  const uint32_t request = message.header.request;
  if (request == kSetRingEnabled) {
    queue.get_settings().is_enabled = state->value != 0;
    if (!is_stopped) device_.wake_queue(queue);
  } else if (!is_stopped) {
    return make_error(ErrorCode::kProtocolViolation, "queue {} has started", state->index);
  } else if (request == kSetRingBase) {
    queue.set_base(state->value);
  } else if (std::has_single_bit(state->value) && state->value <= kMaxQueueSize) {
    queue.get_settings().size = state->value;
  } else {
    return make_error(ErrorCode::kOutOfRange, "queue size {}: expected a power of 2 up to {}",
                      state->value, kMaxQueueSize);
  }
  return {};
}

Result<> DeviceSetup::set_ring_addresses(const Message& message) {
  Result<RingAddresses> addresses = decode_payload<RingAddresses>(message.payload);
  RETURN_IF_ERROR(addresses);
  Result<Virtqueue*> found = get_queue(addresses->index);
  RETURN_IF_ERROR(found);
  Virtqueue& queue = **found;
  queue.get_settings().addresses = *addresses;
  if (queue.get_state() == Virtqueue::State::kStopped) return {};
  return queue.locate_rings();
}

Result<> DeviceSetup::set_ring_event(Message& message) {
  Result<uint64_t> value = decode_payload<uint64_t>(message.payload);
  RETURN_IF_ERROR(value);
  Result<Virtqueue*> found = get_queue(*value & kRingIndexMask);
  RETURN_IF_ERROR(found);
  Virtqueue& queue = **found;
  Virtqueue::Settings& settings = queue.get_settings();
  const bool is_call = message.header.request == kSetRingCall;
  if (is_call && (*value & kNoDescriptorFlag) != 0) {
    settings.call.reset();
    return {};
  }
  Result<FileDescriptor> event = take_event(message);
  RETURN_IF_ERROR(event);
  const bool is_stopped = queue.get_state() == Virtqueue::State::kStopped;
  (is_call ? settings.call : settings.kick) = loop_.adopt_descriptor(std::move(*event));
  if (is_call) {
    // The last interrupt may have gone to the previous descriptor.
    if (!is_stopped) settings.call->signal_event();
    return {};
  }
  settings.kick->watch_input([this, &queue] { device_.wake_queue(queue); });
  if (is_stopped) RETURN_IF_ERROR(start_queue(queue));
  // The guest's kick may have gone to an earlier process.
  device_.wake_queue(queue);
  return {};
}

Result<> DeviceSetup::start_queue(Virtqueue& queue) {
  // Without the front end's region, only a replacement of the gateway finds the record.
  if (inflight_region_.get_mapping() == nullptr) {
    InflightDescription description{.queue_count = kMaxQueueCount, .queue_size = kMaxQueueSize};
    Result<FileDescriptor> file = InflightRegion::create_file(description);
    RETURN_IF_ERROR(file);
    RETURN_IF_ERROR(inflight_region_.map_file(memory_, description, std::move(*file)));
  }
  return queue.start(inflight_region_, (features_ & 1ULL << VIRTIO_RING_F_EVENT_IDX) != 0);
}

Result<Virtqueue*> DeviceSetup::get_queue(uint32_t index) {
  if (index >= kMaxQueueCount) {
    return make_error(ErrorCode::kOutOfRange, "queue {}: expected fewer than {}", index,
                      kMaxQueueCount);
  }
  return &device_.get_queues().try_emplace(index, memory_, index).first->second;
}

bool DeviceSetup::has_started_queue() const {
  return std::ranges::any_of(device_.get_queues(), [](const auto& entry) {
    return entry.second.get_state() != Virtqueue::State::kStopped;
  });
}

std::vector<UsedRing*> DeviceSetup::list_used_rings() const {
  std::vector<UsedRing*> rings;
  for (auto& [index, queue] : device_.get_queues()) {
    if (queue.get_state() != Virtqueue::State::kStopped) rings.push_back(&queue.get_used_ring());
  }
  return rings;
}

void DeviceSetup::handle_logging_change() {
  for (auto& [index, queue] : device_.get_queues()) queue.handle_logging_change();
  device_.wake_started_queues();
}

std::vector<DeviceSetup::Setting> DeviceSetup::list_settings() const {
  std::vector<Setting> list{{kSetFeatures, encode_payload(features_)}};
  const auto region_count = static_cast<uint32_t>(memory_.get_regions().size());
  Setting table{kSetMemoryTable, encode_payload(MemoryTableHeader{region_count})};
  for (const auto& [description, mapping] : memory_.get_regions()) {
    std::ranges::copy(encode_struct(description), std::back_inserter(table.payload));
    table.descriptors.push_back(mapping->get_file());
  }
  list.push_back(std::move(table));
  if (const SharedMapping* log = memory_.get_log()) {
    list.push_back({kSetLogBase, encode_payload(log->get_range()), {log->get_file()}});
  }
  if (const SharedMapping* region = inflight_region_.get_mapping()) {
    list.push_back({kSetInflightFile,
                    encode_payload(inflight_region_.get_description()),
                    {region->get_file()}});
  }
  if (back_end_channel_.is_open())
    list.push_back({kSetBackEndChannel, {}, {back_end_channel_.get()}});
  for (const auto& [index, queue] : device_.get_queues()) list_queue_settings(queue, list);
  return list;
}

void DeviceSetup::announce_config_change() {
  if (back_end_channel_.is_open() &&
      !send_message(back_end_channel_.get(), kConfigChanged, 0, {})) {
    back_end_channel_ = FileDescriptor();
  }
}

}  // namespace buddy::vhost_user
