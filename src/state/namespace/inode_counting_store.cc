#include "state/namespace/inode_counting_store.h"

#include "state/namespace/records.h"

namespace shoal {
namespace {

// One page occupies the event loop of each replica for about a millisecond.
constexpr std::uint64_t kPageKeyCount = 2048;

}  // namespace

Result<pb::InodeCount> get_inode_count(Store& store) {
  return get_record_or_default<pb::InodeCount>(store, make_key(Table::kInodeCount));
}

Status InodeCountingStore::load() {
  SHOAL_ASSIGN(count_, get_inode_count(store_));
  return {};
}

Status InodeCountingStore::count_next_page() {
  if (count_.is_complete()) return {};
  const std::string prefix = make_key(Table::kInode);
  const std::string begin = std::max(prefix, count_.cursor());
  std::uint64_t key_count = 0;
  SHOAL_TRY(store_.scan(begin, get_prefix_end(prefix), [&](std::string_view key, std::string_view /*value*/) {
    if (++key_count < kPageKeyCount) return true;
    count_.set_cursor(std::string(key) + '\0');
    return false;
  }));
  count_.set_is_complete(key_count < kPageKeyCount);
  save_count(count_.count() + key_count);
  return {};
}

void InodeCountingStore::put(std::string_view key, std::string_view value) {
  update_count(key, /*will_exist=*/true);
  store_.put(key, value);
}

void InodeCountingStore::remove(std::string_view key) {
  update_count(key, /*will_exist=*/false);
  store_.remove(key);
}

void InodeCountingStore::update_count(std::string_view key, bool will_exist) {
  if (!is_counted(key)) return;
  // After a failed read, the store saves no write.
  const Result<std::optional<std::string_view>> value = store_.find(key);
  if (value && value->has_value() != will_exist)
    save_count(will_exist ? count_.count() + 1 : count_.count() - 1);
}

bool InodeCountingStore::is_counted(std::string_view key) const {
  return get_table(key) == Table::kInode && (count_.is_complete() || key < count_.cursor());
}

void InodeCountingStore::save_count(std::uint64_t count) {
  count_.set_count(count);
  put_record(store_, make_key(Table::kInodeCount), count_);
}

}  // namespace shoal
