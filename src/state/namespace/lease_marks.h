// The entries and inodes that may be leased. It writes through to the Store, and mirrors the marks in memory.
//
// Invariant: while a lease is valid its record is marked, and no command changes what a mark covers. The
// leader therefore recalls the leases and removes the mark first. A mark names every session or proxy that
// may hold such a lease, so a new leader or owner can recall it too.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "proto/lease.pb.h"
#include "protocol/interval_set.h"
#include "state/namespace/keys.h"

namespace shoal {

inline bool is_write_mark(const pb::LeaseMark& mark) { return mark.writer_session_id() != 0; }
inline bool is_shared_mark(const pb::LeaseMark& mark) { return mark.max_proxy_set_id() != 0; }
inline bool is_revoked_mark(const pb::LeaseMark& mark) {
  return mark.silence_ms() != 0 || mark.is_outdated();
}
inline bool names_holder(const pb::LeaseMark& mark, const pb::LeaseHolder& holder) {
  return std::ranges::any_of(mark.holders(), [&](const pb::LeaseHolder& named) {
    return named.session_id() == holder.session_id() && named.proxy_set_id() == holder.proxy_set_id();
  });
}

// Every `key` is that of the marked entry or inode.
class LeaseMarks {
 public:
  explicit LeaseMarks(Store& store) : store_(store) {}

  Status load(const SlotSet& owned_slots);
  void put(const std::string& key, const pb::LeaseMark& mark);
  void remove(const std::string& key);

  // The pointer is valid until the marks change.
  [[nodiscard]] const pb::LeaseMark* find(std::string_view key) const;
  [[nodiscard]] std::vector<std::string> list_keys(std::string_view prefix) const;
  [[nodiscard]] const auto& get_marks() const { return marks_; }
  [[nodiscard]] std::size_t size() const { return marks_.size(); }

 private:
  Store& store_;
  absl::btree_map<std::string, pb::LeaseMark, std::less<>> marks_;
};

}  // namespace shoal
