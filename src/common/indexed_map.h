#pragma once

#include <map>

#include <boost/unordered/unordered_flat_map.hpp>

namespace buddy {

// An ordered map with a hash index. A search of the tree would touch one node of each level, and
// those are rarely in the processor's cache. Values keep their addresses.
template <typename Key, typename Value>
class IndexedMap {
 public:
  using Entries = std::map<Key, Value>;

  Value* find(const Key& key) const {
    const auto found = index_.find(key);
    return found == index_.end() ? nullptr : found->second;
  }

  // Returns the value of `key`, and whether this call has constructed it from `arguments`.
  template <typename... Arguments>
  std::pair<Value&, bool> try_emplace(const Key& key, Arguments&&... arguments) {
    if (Value* value = find(key)) return {*value, false};
    Value& value = entries_.try_emplace(key, std::forward<Arguments>(arguments)...).first->second;
    index_.emplace(key, &value);
    return {value, true};
  }

  void erase(const Key& key) {
    index_.erase(key);
    entries_.erase(key);
  }

  const Entries& get_entries() const { return entries_; }
  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }
  auto lower_bound(const Key& key) { return entries_.lower_bound(key); }

 private:
  boost::unordered_flat_map<Key, Value*> index_;
  Entries entries_;
};

}  // namespace buddy
