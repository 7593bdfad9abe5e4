#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "rpc/client_messages.h"
#include "runtime/runtime.h"

namespace buddy {

// Limits the data in flight on one link to copies without a reservation. That data still arrives
// after the peer has reported a SpaceShortage, so the peer sets the limit. See spare_space.h.
class UnreservedWindow {
 public:
  // One volume's part of the window.
  class Flow {
   public:
    // `window` outlives this object. `on_turn` runs when a refused check_turn is worth repeating.
    explicit Flow(UnreservedWindow& window, std::function<void()> on_turn = {})
        : window_(window), on_turn_(std::move(on_turn)) {}
    Flow(const Flow&) = delete;
    Flow& operator=(const Flow&) = delete;
    ~Flow();

    // Whether a request of `size_bytes` may be sent. Refused flows get equal shares of bytes.
    bool check_turn(uint64_t size_bytes);
    void set_bytes_in_flight(uint64_t size_bytes);

   private:
    friend class UnreservedWindow;

    UnreservedWindow& window_;
    std::function<void()> on_turn_;
    uint64_t bytes_in_flight_ = 0;
    uint64_t requested_bytes_ = 0;
    // Finish tags of fair queueing, in bytes: of the last contended request, and of the waiting
    // one.
    uint64_t sent_tag_ = 0;
    uint64_t waiting_tag_ = 0;
    bool is_waiting_ = false;
  };

  explicit UnreservedWindow(Runtime& runtime)
      : timer_(runtime.create_timer([this] { run_waiting_flows(); })) {}

  // The window admits one request of any size even if `limit_bytes` is lower.
  void set_limit(uint64_t limit_bytes);
  bool has_space(uint64_t size_bytes) const {
    return bytes_in_flight_ + size_bytes <= limit_bytes_;
  }

 private:
  bool can_run_first_flow() const;
  void schedule_waiting_flows();
  void run_waiting_flows();

  std::unique_ptr<Timer> timer_;
  uint64_t limit_bytes_ = kMaxRequestBytes;
  uint64_t bytes_in_flight_ = 0;
  uint64_t virtual_time_ = 0;           // The highest waiting_tag_ that has had its turn.
  std::deque<Flow*> waiting_flows_;     // Ordered by waiting_tag_.
  const Flow* running_flow_ = nullptr;  // During its on_turn.
};

}  // namespace buddy
