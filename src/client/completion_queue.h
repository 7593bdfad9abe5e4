#pragma once

#include <list>
#include <memory>
#include <utility>

#include "runtime/runtime.h"

namespace buddy {

// Delivers completions from a zero-delay timer, so that application callbacks never run inside the
// client's state machines. A callback may destroy the queue, which cancels the remaining entries.
template <typename Entry>
class CompletionQueue {
 public:
  CompletionQueue(Runtime& runtime, void (*deliver)(Entry&))
      : deliver_(deliver), timer_(runtime.create_timer([this] { deliver_entries(); })) {}
  CompletionQueue(const CompletionQueue&) = delete;
  CompletionQueue& operator=(const CompletionQueue&) = delete;

  void push(Entry entry) {
    std::list<Entry> entries;
    entries.push_back(std::move(entry));
    push_all(entries);
  }

  // Empties `entries`.
  void push_all(std::list<Entry>& entries) {
    if (entries_.empty()) timer_->start(Duration::zero());
    entries_.splice(entries_.end(), entries);
  }

 private:
  void deliver_entries() {
    const std::weak_ptr<bool> lifetime = lifetime_;
    std::list<Entry> entries = std::exchange(entries_, {});
    for (; !entries.empty() && !lifetime.expired(); entries.pop_front()) deliver_(entries.front());
  }

  void (*deliver_)(Entry&);
  std::list<Entry> entries_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
