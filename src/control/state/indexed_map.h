#pragma once

#include <map>

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/state/prefetch.h"

namespace buddy {

// A map with constant-time lookup, ascending iteration and stable addresses.
template <typename Key, typename Value>
class IndexedMap {
 public:
  IndexedMap() = default;
  IndexedMap(IndexedMap&&) noexcept = default;
  IndexedMap& operator=(IndexedMap&&) noexcept = default;

  // Null if `key` is absent.
  Value* find(Key key) {
    const auto entry = index_.find(key);
    return entry == index_.end() ? nullptr : entry->second;
  }
  const Value* find(Key key) const { return const_cast<IndexedMap*>(this)->find(key); }

  Value& operator[](Key key) {
    Value*& value = index_[key];
    if (value == nullptr) value = &entries_.try_emplace(entries_.end(), key)->second;
    return *value;
  }

  void erase(Key key) {
    if (index_.erase(key) != 0) entries_.erase(key);
  }

  // In no particular order. Several times as fast as an ascending iteration of a large map.
  template <typename Visitor>
  void visit_values(Visitor visit) const {
    constexpr size_t kPrefetchDistance = 16;
    auto ahead = index_.begin();
    for (size_t count = 0; count < kPrefetchDistance && ahead != index_.end(); ++count) ++ahead;
    for (const auto& [key, value] : index_) {
      if (ahead != index_.end()) prefetch_object((ahead++)->second);
      visit(*value);
    }
  }

  size_t size() const { return entries_.size(); }
  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }
  auto upper_bound(Key key) const { return entries_.upper_bound(key); }

 private:
  std::map<Key, Value> entries_;
  boost::unordered_flat_map<Key, Value*> index_;
};

}  // namespace buddy
