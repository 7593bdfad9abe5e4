// No message of a registered server may crash a controller, or keep it from starting again.

#include "control/testing/fake_cluster.h"
#include "simulator/random_message.h"

namespace buddy::control_testing {
namespace {

constexpr size_t kMaxMessageCount = 24;

std::vector<uint64_t> list_known_numbers(const SingleVolumeCluster& cluster) {
  const Volume& volume = cluster.get_volume();
  const uint64_t epoch = to_integer(volume.epoch);
  // The next epochs are those of grants.
  std::vector<uint64_t> numbers = {to_integer(volume.id), to_integer(volume.id), epoch, epoch + 1,
                                   epoch + 2};
  for (const FakeServer& server : cluster.servers) numbers.push_back(to_integer(server.get_disk()));
  return numbers;
}

// Most items count only if they name a volume of their sender, and its epoch.
void address_items(proto::ServerMessage& message, const Volume& volume) {
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  for (const auto* field : fields) {
    if (!field->is_repeated() || field->message_type() == nullptr) continue;
    auto* item = message.GetReflection()->MutableRepeatedMessage(&message, field, 0);
    for (const auto& [name, value] :
         {std::pair("volume", to_integer(volume.id)), {"known_epoch", to_integer(volume.epoch)}}) {
      if (const auto* target = field->message_type()->FindFieldByName(name))
        item->GetReflection()->SetUInt64(item, target, value);
    }
  }
}

void send_random_messages(FuzzedDataProvider& input) {
  SingleVolumeCluster cluster;
  for (size_t count = 0; count < kMaxMessageCount && input.remaining_bytes() > 0; ++count) {
    proto::ServerMessage message;
    add_random_fields(input, message, /*max_count=*/3, list_known_numbers(cluster));
    if (input.ConsumeBool()) address_items(message, cluster.get_volume());
    input.PickValueInArray({&cluster.primary, &cluster.buddy, &cluster.servers.back()})
        ->send(message);
    cluster.world.run_for(input.PickValueInArray<Duration>({30ms, 0ms, 1s}));
    cluster.wait_until([&] { return cluster.find_leader().has_value(); });
  }
  cluster.call("get_status <>");
  cluster.call("show_volume <name: 'v0'>");
  cluster.replace_leader();
  cluster.call("get_status <>");
}

}  // namespace
}  // namespace buddy::control_testing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  buddy::control_testing::send_random_messages(input);
  return 0;
}
