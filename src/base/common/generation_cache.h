// A bounded map that keeps at least the `capacity` most recently used keys, and at most twice as many.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <utility>

namespace shoal {

template <typename Key, typename Value>
class GenerationCache {
 public:
  explicit GenerationCache(std::size_t capacity) : capacity_(capacity) {}

  // The pointer is valid until the next call.
  Value* find(const Key& key) {
    if (const auto position = current_.find(key); position != current_.end()) return &position->second;
    return previous_.contains(key) ? &(*this)[key] : nullptr;
  }

  // Inserts a default value if the key is absent.
  Value& operator[](const Key& key) {
    if (const auto position = current_.find(key); position != current_.end()) return position->second;
    auto node = previous_.extract(key);
    if (current_.size() >= capacity_) previous_ = std::exchange(current_, {});
    return node ? current_.insert(std::move(node)).position->second : current_[key];
  }

  void erase(const Key& key) {
    current_.erase(key);
    previous_.erase(key);
  }

 private:
  std::size_t capacity_;
  absl::flat_hash_map<Key, Value> current_;
  absl::flat_hash_map<Key, Value> previous_;
};

}  // namespace shoal
