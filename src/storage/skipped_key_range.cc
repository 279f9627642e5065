#include "storage/skipped_key_range.h"

#include <algorithm>
#include <climits>

namespace shoal::storage {
namespace {

constexpr std::size_t kGroupPrefixSize = 3;
// Includes the 64-bit id that follows the slot.
constexpr std::size_t kComparedPrefixSize = kGroupPrefixSize + 8;

// Returns the least key after all that start with `prefix`, which has a byte other than 0xFF.
std::string make_prefix_end(std::string prefix) {
  while (prefix.back() == '\xFF') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

class SkippingReader final : public IndexReader {
 public:
  SkippingReader(std::shared_ptr<IndexReader> snapshot, SkippedKeyRange range)
      : snapshot_(std::move(snapshot)), range_(std::move(range)) {}

  Result<std::optional<std::string>> get(std::string_view key) override { return snapshot_->get(key); }

  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    bool should_continue = true;
    if (begin < range_.begin) {
      SHOAL_TRY(snapshot_->scan(begin, std::min<std::string_view>(end, range_.begin),
                                [&](std::string_view key, std::string_view value) {
                                  should_continue = visitor(key, value);
                                  return should_continue;
                                }));
    }
    begin = std::max<std::string_view>(begin, range_.end);
    return should_continue && begin < end ? snapshot_->scan(begin, end, visitor) : Status();
  }

 private:
  std::shared_ptr<IndexReader> snapshot_;
  SkippedKeyRange range_;
};

}  // namespace

// The index scans only forwards, so this is a binary search for each bit of the last key's prefix.
Result<SkippedKeyRange> find_unused_group_end(IndexReader& snapshot, std::string_view key) {
  std::string prefix(key.substr(0, kGroupPrefixSize));
  // A short key must not make all its extensions one group.
  if (prefix.size() < kGroupPrefixSize) return SkippedKeyRange();
  const std::string group_end = make_prefix_end(prefix);
  const auto has_key_from = [&](std::string_view begin) -> Result<bool> {
    bool has_key = false;
    SHOAL_TRY(snapshot.scan(begin, group_end, [&has_key](std::string_view, std::string_view) {
      has_key = true;
      return false;
    }));
    return has_key;
  };
  while (prefix.size() < kComparedPrefixSize) {
    SHOAL_ASSIGN(const bool has_longer_key, has_key_from(prefix + '\0'));
    if (!has_longer_key) break;
    unsigned byte = 0;
    for (unsigned bit = 1U << (CHAR_BIT - 1U); bit != 0; bit >>= 1U) {
      SHOAL_ASSIGN(const bool has_key, has_key_from(prefix + static_cast<char>(byte | bit)));
      if (has_key) byte |= bit;
    }
    prefix += static_cast<char>(byte);
  }
  return SkippedKeyRange{make_prefix_end(std::move(prefix)), group_end};
}

std::shared_ptr<IndexReader> create_skipping_reader(std::shared_ptr<IndexReader> snapshot,
                                                    SkippedKeyRange range) {
  return std::make_shared<SkippingReader>(std::move(snapshot), std::move(range));
}

}  // namespace shoal::storage
