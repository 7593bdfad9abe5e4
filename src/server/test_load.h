#pragma once

#include <memory>

#include "rpc/control.pb.h"
#include "server/link_table.h"
#include "storage/store.h"

namespace buddy {

// Loads the disk and the links of a server that has been slow, because an idle one looks healthy.
class TestLoad {
 public:
  TestLoad(Runtime& runtime, Store& store, LinkTable& links);

  void apply_settings(const proto::ServerSettings& settings);
  // While it is paused, the disk gets no test operation.
  void set_disk_paused(bool is_paused) { is_disk_paused_ = is_paused; }

 private:
  void handle_timer();
  void load_disk(Duration interval);

  Runtime& runtime_;
  Store& store_;
  LinkTable& links_;
  uint32_t writes_per_second_ = 0;
  bool is_link_test_enabled_ = false;
  bool is_disk_paused_ = false;
  // The writes that the rate allows and that the disk has not had, in millionths.
  uint64_t write_credit_ = 0;
  MonotonicTime tick_time_{};
  uint64_t ordinary_write_count_ = 0;
  DiskId last_pinged_peer_{};
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
