// A bounded set of key ranges that are known to hold no key. A scan skips them, so it passes the tombstones
// of removed keys once instead of each time until the index has compacted them.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace shoal::storage {

class EmptyRanges {
 public:
  // Returns the end of the range that contains `key`, or `key`. Valid until the next change.
  [[nodiscard]] std::string_view skip_range(std::string_view key) const;
  // Records that [begin, end) holds no key.
  void add_range(std::string begin, std::string end);
  // Call for every key that is written.
  void exclude_key(std::string_view key);

 private:
  std::map<std::string, std::string, std::less<>> begins_by_end_;  // Disjoint.
};

}  // namespace shoal::storage
