// Stored control logs and backups hold these bytes. A new field may extend an expectation; any
// other difference needs a new kLogFormatVersion and a migration.

#include <gtest/gtest.h>
#include <boost/algorithm/hex.hpp>

#include "control/testing/sample_log.h"

namespace buddy::control_testing {
namespace {

using boost::algorithm::hex_lower;
using boost::algorithm::unhex;

constexpr std::array<std::string_view, kSampleLog.size()> kRecordHex = {

    "08011001220e0a016311070000000000000018012a027a002a136a1109090000000000000018022a0408011002",
    "080110011907000000000000002a334231090a0000000000000012190a016110012201782a01723203613a313a03"
    "613a3240808004190300000000000000200428052a134211090b0000000000000012060a01622201792a13421109"
    "0c0000000000000012060a016322017a2a134211090d0000000000000012060a016422017a3201013a01144004",
    "080110011907000000000000002a2f2a1f080312100a01761080041a01782205086410c801191e00000000000000"
    "30018a010b091e00000000000000101f2a212a1f080412030a01772006280130023808420c080112040801100818"
    "08200150012a0d2a0b080512030a017530014801",
    "080110011907000000000000002a160a140a020303120201021a020000220201022a0200322a0c120a080310021a"
    "04080a10142a062204080310032a061a04080310032a0c320a080310800818ac022000",
    "08011002190700000000000000220c0a01641108000000000000002a1338058a010e09200000000000000010211a"
    "01732a09490d000000000000002a0952070a0164100318012a235a21080110021803200128003001380440054806"
    "500758086009680a700b780c8001002a1862060801100218038a010d09220000000000000010232002"};

constexpr std::string_view kSnapshotHex =
    "4244534e290100005504cc7ff275601c08012a51724f08051201641a0d080111070000000000000018011a0d0802"
    "11080000000000000018052a0b091e00000000000000101f2a0e09200000000000000010211a01732a0d09220000"
    "0000000000102320022a3c6a3a090900000000000000122708011002180320012800300138044005480650075808"
    "6009680a700b780c800100d00201b00e6418052a04080110022a334231090a0000000000000012190a0161100122"
    "01782a01723203613a313a03613a3240808004190300000000000000200428052a154213090b0000000000000012"
    "060a016222017920142a134211090c0000000000000012060a016322017a2a134211090d0000000000000012060a"
    "016422017a2a09490d000000000000002a0952070a0164100318012a0862060801100218034244534e8700000047"
    "5a3a4ada382eb708012a5e2a5c0803120e0a01761080081a0178220308ac02191e00000000000000208280808080"
    "2030023832420f120b10ffffffffffffffffff012001420a08011202103218322001421708021204080a1014120d"
    "083210ffffffffffffffffff012a232a21080412050a017722002006280130023808420c08011204080110081808"
    "200150014244534e00000000c294d3380580062d";

TEST(ControlLogFormatTest, RecordsHaveStableBytes) {
  for (size_t index = 0; index < kSampleLog.size(); ++index) {
    EXPECT_EQ(hex_lower(parse_record(kSampleLog[index]).SerializeAsString()), kRecordHex[index]);
  }
}

TEST(ControlLogFormatTest, RecordsProduceStableSnapshot) {
  EXPECT_EQ(hex_lower(encode_snapshot(apply_sample_log().get_state())), kSnapshotHex);
}

TEST(ControlLogFormatTest, RefusesVolumeThatNoSnapshotCouldHold) {
  EXPECT_FALSE(apply_sample_log().apply_record(
      parse_record("format_version: 1 term: 2 previous_nonce: 8 entries <put_volume <id: 0>>")));
}

TEST(ControlLogFormatTest, SnapshotLoadsWithoutLoss) {
  const Result<StateMachine> machine = load_snapshot(unhex(std::string(kSnapshotHex)));
  ASSERT_TRUE(machine) << machine.error().message;
  const ClusterState& state = machine->get_state();
  EXPECT_EQ(hex_lower(encode_snapshot(state)), kSnapshotHex);
  const Volume& volume = *state.volumes.find(state.volume_ids.at("v"));
  EXPECT_EQ(volume.epoch, make_epoch(1, 2));
  EXPECT_EQ(volume.find_copy(DiskId{11})->coverage, (SequenceRanges{{0, 50}}));
  EXPECT_EQ(volume.find_copy(DiskId{12})->coverage, (SequenceRanges{{10, 20}, {50, kMaxSequence}}));
}

TEST(ControlLogFormatTest, SnapshotKeepsTheEndOfAnUnfinishedPrecopy) {
  StateMachine machine = apply_sample_log();
  ASSERT_TRUE(machine.apply_record(parse_record(R"(format_version: 1 term: 2 previous_nonce: 8
      entries <put_volume <id: 9 specification <name: 'x'> buddy: 1
                           copies <disk: 2 is_reserved: true precopy_through: 7>>>)")));
  const StateMachine loaded = load_snapshot(encode_snapshot(machine.get_state())).value();
  EXPECT_EQ(loaded.get_state().volumes.find(VolumeId{9})->copies.back().precopy_through, 7);
}

TEST(ControlLogFormatTest, SnapshotKeepsVouchResultsAndRateCeilings) {
  proto::LogRecord record = parse_record(R"(format_version: 1 term: 2 previous_nonce: 8
      entries <record_saved_tail: 5>
      entries <set_rate_ceiling <source: 1 target: 2 bytes_per_second: 8>>
      entries <set_absence <disk: 2 seconds: 35>>
      entries <vouch <disks: 0>> entries <record_divergence <volume: 4 disk: 0>>)");
  // The limit 60 for volume 3 on disk 1, as version 0.2.0 writes it.
  ASSERT_TRUE(record.add_entries()->ParseFromString(unhex(std::string("92030608031001183c"))));
  // The clients of the deleted volume 'u', as version 0.3.0 writes them.
  ASSERT_TRUE(
      record.add_entries()->ParseFromString(unhex(std::string("d2050b0a017510091a046b657973"))));
  StateMachine machine = apply_sample_log();
  ASSERT_TRUE(machine.apply_record(record));
  const StateMachine loaded = load_snapshot(encode_snapshot(machine.get_state())).value();
  const ClusterState& state = loaded.get_state();
  EXPECT_TRUE(state.disks_by_index[0]->is_vouched);
  EXPECT_FALSE(state.disks_by_index[1]->is_vouched);
  EXPECT_EQ(state.disks_by_index[1]->watermark_limits.at(VolumeId{3}), 60);
  EXPECT_EQ(state.diverged_volumes, std::set{VolumeId{4}});
  EXPECT_EQ(state.volumes_with_saved_tail, std::set{VolumeId{5}});
  EXPECT_EQ(state.rate_ceilings.at({DiskId{1}, DiskId{2}}).bytes_per_second(), 8);
  EXPECT_EQ(state.absence_seconds.at(DiskId{2}), 35);
}

}  // namespace
}  // namespace buddy::control_testing
