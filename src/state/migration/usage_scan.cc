#include "state/migration/usage_scan.h"

#include <algorithm>

#include "state/namespace/keys.h"

namespace shoal {
namespace {

// Bounds the time for which one page delays the set's other requests.
constexpr std::size_t kMaxPageKeyCount = 4096;

}  // namespace

Result<pb::UsagePage> scan_usage(SetState& state, const std::string& cursor) {
  const std::string end = get_prefix_end(make_key(Table::kBlob));
  pb::UsagePage page;
  std::size_t key_count = 0;
  SHOAL_TRY(state.store.scan(std::clamp(cursor, make_key(Table::kBlob), end), end,
                             [&](std::string_view key, std::string_view location) {
                               if (++key_count > kMaxPageKeyCount) {
                                 page.set_next_cursor(std::string(key));
                                 return false;
                               }
                               const Slot slot = *find_record_slot(key, location);
                               if (!state.owns(slot)) return true;
                               if (page.slots().empty() || page.slots().rbegin()->slot() != slot)
                                 page.add_slots()->set_slot(slot);
                               pb::UsagePage::SlotBytes& item = *page.mutable_slots()->rbegin();
                               item.set_byte_count(item.byte_count() + state.store.get_blob_size(location));
                               return true;
                             }));
  return page;
}

}  // namespace shoal
