#pragma once

#include <list>
#include <memory>
#include <utility>

#include "common/lifetime.h"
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
    const Lifetime::Observer lifetime(lifetime_);
    std::list<Entry> entries = std::exchange(entries_, {});
    for (; !entries.empty() && !lifetime.has_ended(); entries.pop_front())
      deliver_(entries.front());
  }

  void (*deliver_)(Entry&);
  std::list<Entry> entries_;
  Lifetime lifetime_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
