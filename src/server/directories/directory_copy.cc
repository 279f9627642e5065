#include "server/directories/directory_copy.h"

#include "base/common/safety_rule.h"
#include "state/namespace/listing.h"

namespace shoal {

bool DirectoryCopy::try_replace_entries(const SlotSet& slots, const std::vector<SetReply>& replies) {
  if (is_enforced(SafetyRule::kReplaceCopiedEntries))
    std::erase_if(entries_, [&](const auto& item) { return slots.contains(get_slot(item.first.first)); });
  for (const SetReply& reply : replies) {
    if (reply.response.has_next_entry_cursor()) return false;
    for (const pb::NamedEntry& listed : reply.response.entries()) {
      pb::Entry& entry = entries_[{hash_name(directory_id_, listed.name()), listed.name()}];
      entry.set_inode_id(listed.inode_id());
      entry.set_file_type(listed.file_type());
    }
    if (entries_.size() > kMaxEntryCount) return false;
  }
  return true;
}

void DirectoryCopy::list_entries(pb::ListingPage& page) const {
  for (const auto& [key, entry] : entries_) add_listed_entry(page, key.second, entry);
}

}  // namespace shoal
