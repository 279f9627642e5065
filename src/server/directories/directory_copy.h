// All entries of a small wide directory, in the memory of its home's leader. No set changes an entry under
// the share lease, and each acquisition of it replaces the entries of the sets that were attached.
#pragma once

#include <map>
#include <string>

#include "routing/router.h"

namespace shoal {

class DirectoryCopy {
 public:
  static constexpr std::uint32_t kMaxEntryCount = 512;

  DirectoryCopy() = default;
  // Requires a replacement of all slots before its use.
  DirectoryCopy(InodeId directory_id, const pb::SetIdentity& home)
      : directory_id_(directory_id),
        acquired_at_(home.last_acquired_at()),
        incarnation_id_(home.incarnation().id()) {}

  // False if another owner of the home slot may have acquired the lease, or a recovery may have changed
  // entries.
  [[nodiscard]] bool is_valid(const pb::SetIdentity& home) const {
    return acquired_at_ == home.last_acquired_at() && incarnation_id_ == home.incarnation().id();
  }
  // `replies` answer lease_share for `slots`. Returns false if the directory is too large.
  bool try_replace_entries(const SlotSet& slots, const std::vector<SetReply>& replies);
  void list_entries(pb::ListingPage& page) const;

 private:
  InodeId directory_id_ = 0;
  Timestamp acquired_at_ = 0;
  std::uint64_t incarnation_id_ = 0;
  std::map<std::pair<std::uint64_t, std::string>, pb::Entry> entries_;  // By hash and name.
};

}  // namespace shoal
