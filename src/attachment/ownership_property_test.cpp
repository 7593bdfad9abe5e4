// Random runs of the environment of models/ownership.pml against the real rules, with more guests
// and steps than Spin can explore. The gateway's markers are absent, as after a loss of its state.

#include <gtest/gtest.h>

#include <random>

#include "attachment/testing/table_fixture.h"

namespace buddy {
namespace {

using Entry = proto::Attachment;

enum class GuestKind { kDirect, kIncoming, kRelayed, kLibrary, kToken };
constexpr size_t kGuestKindCount = 5;

struct Guest {
  GuestKind kind{};
  std::string token;
  std::optional<size_t> connection;  // The open one.
  bool has_opened = false;
  bool is_read_only = false;  // It has been offered a read-only export first, and never writes.
  bool was_broken = false;
  bool has_ended = false;
  bool is_stale = false;
  std::optional<size_t> last_written_connection;
};

struct Connection {
  size_t guest = 0;
  TableFixture::Outcome open;
  bool has_disconnected = false;
};

class Environment : public TableFixture {
 public:
  explicit Environment(uint64_t seed) : random_(seed) {}

  void run_step() {
    const size_t guest = draw_index(guests_.size() + 1);
    if (guest == guests_.size()) return start_guest();
    const size_t choice = draw_index(20);
    if (choice < 6) return connect(guest, /*is_received=*/choice != 0);
    if (choice < 12) return deliver_write();
    if (choice < 15) return close_connection(guest, /*sends_disconnect=*/choice == 14);
    if (choice < 17) return deliver_release();
    if (choice < 18) return end_process(guest);
    run_command();
  }

  size_t write_count = 0;

 private:
  size_t draw_index(size_t count) { return random_() % count; }
  static uint32_t get_pid(size_t guest) { return guest + 1; }
  std::string draw_attachment_name() {
    const auto& entries = table.attachments();
    return entries.empty() ? "" : entries[static_cast<int>(draw_index(entries.size()))].name();
  }

  void start_guest() {
    Guest guest{.kind = static_cast<GuestKind>(draw_index(kGuestKindCount))};
    if (guest.kind == GuestKind::kToken) {
      Change::Attach request;
      request.set_name(fmt::format("vm{}", guests_.size()));
      if (draw_index(3) == 0) request.set_replaced_name(draw_attachment_name());
      if (draw_index(3) == 0) request.set_source_name(draw_attachment_name());
      request.set_is_read_only(draw_index(8) == 0);
      const Outcome outcome = attach(request);
      if (!outcome) return;
      guest.token = outcome->attachment().token();
    }
    guests_.push_back(guest);
  }

  void connect(size_t index, bool is_received) {
    Guest& guest = guests_[index];
    if (guest.connection || guest.has_ended) return;
    const bool is_identified = guest.kind != GuestKind::kRelayed && draw_index(5) != 0;
    const auto peer =
        make_peer(is_identified ? get_pid(index) : 0, "a", guest.kind == GuestKind::kIncoming);
    if (guest.kind == GuestKind::kLibrary && guest.has_opened) return;
    const Outcome open = guest.kind == GuestKind::kLibrary
                             ? open_library(ClientId{get_pid(index)}, draw_index(4) == 0)
                         : guest.kind == GuestKind::kToken ? open_token(guest.token, peer)
                                                           : open_name(peer);
    if (!open || !is_received) return;
    if (!std::exchange(guest.has_opened, true)) guest.is_read_only = !open->has_attachment();
    guest.connection = connections_.size();
    connections_.push_back({index, open});
  }

  void close_connection(size_t index, bool sends_disconnect) {
    Guest& guest = guests_[index];
    if (!guest.connection) return;
    connections_[*std::exchange(guest.connection, {})].has_disconnected = sends_disconnect;
    guest.was_broken |= !sends_disconnect;
    // QEMU also rejects a reconnect with a disconnect command, and then tries again.
    guest.has_ended = !guest.was_broken;
  }

  // Writes and releases are delayed without bound.
  void deliver_write() {
    if (connections_.empty()) return;
    const size_t index = draw_index(connections_.size());
    const Connection& connection = connections_[index];
    Guest& guest = guests_[connection.guest];
    if (guest.is_read_only || write(connection.open) != AccessDecision::kAllowed) return;
    ++write_count;
    ASSERT_FALSE(guest.is_stale) << table.DebugString();
    ASSERT_LE(guest.last_written_connection.value_or(0), index);
    guest.last_written_connection = index;
    const Entry* successor = find_by_role(table, Entry::SUCCESSOR);
    for (size_t other = 0; other < guests_.size(); ++other) {
      const bool is_destination =
          successor != nullptr && is_client_of(other, *successor) && !guests_[other].is_stale;
      guests_[other].is_stale |=
          other != connection.guest && guests_[other].has_opened && !is_destination;
    }
  }

  bool is_client_of(size_t guest, const Entry& entry) const {
    if (entry.kind() == Entry::TOKEN) return entry.token() == guests_[guest].token;
    if (entry.kind() == Entry::LIBRARY) return entry.client() == get_pid(guest);
    return guests_[guest].kind == GuestKind::kIncoming && entry.process().pid() == get_pid(guest);
  }

  void deliver_release() {
    if (connections_.empty()) return;
    const Connection& connection = connections_[draw_index(connections_.size())];
    if (!connection.has_disconnected) return;
    ASSERT_TRUE(release(connection.open->attachment().generation()));
  }

  void end_process(size_t index) {
    Guest& guest = guests_[index];
    if (guest.kind == GuestKind::kLibrary) {
      liveness[ClientId{get_pid(index)}] = Liveness::kAbsent;
      return;
    }
    guest.connection.reset();
    guest.has_ended = true;
    ASSERT_TRUE(report_exit(get_pid(index)));
  }

  // Each may be refused.
  void run_command() {
    const size_t choice = draw_index(10);
    if (choice == 0) {
      table = begin_rollback(table);
      for (Guest& guest : guests_) guest.is_stale |= guest.has_opened;
      return;
    }
    std::ignore = choice < 4 ? detach(draw_attachment_name()) : allow_handover();
  }

  std::mt19937_64 random_;
  std::vector<Guest> guests_;
  std::vector<Connection> connections_;
};

TEST(OwnershipPropertyTest, NoStaleGuestWrites) {
  size_t write_count = 0;
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    Environment environment(seed);
    for (int step = 0; step < 120; ++step) {
      ASSERT_NO_FATAL_FAILURE(environment.run_step()) << "seed " << seed << ", step " << step;
    }
    write_count += environment.write_count;
  }
  EXPECT_GT(write_count, 10'000U);
}

}  // namespace
}  // namespace buddy
