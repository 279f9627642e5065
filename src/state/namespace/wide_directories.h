// A set's part in wide directories: attaching, detaching and widening.
//
// A set changes entries of a wide directory only while it is attached. It attaches with what the directory's
// home told it, unless it has detached or acquired slots since it asked. Removing the directory blocks those
// answers at the home, and then detaches the owner of every slot.
//
// An attempt at widening freezes a narrow directory, has the owner of every slot copy its share of the
// entries, and then marks the directory wide. No client reads the copies before that. An attempt that stalls
// is aborted, and the directory can change until the next one, which replaces every copy. Attempts are
// repeated until one finishes, and the directory's removal waits for that, so no copy outlives its directory.
// Entries are copied, and afterwards removed from the home, in pages of at most kEntryPageSize.
//
// A revival can undo a widening at the home: the next one then replaces all attachments and copies. It can
// also undo the copy at another set, so the home keeps its entries until every replica of every set has the
// copy.
#pragma once

#include <optional>

#include "state/namespace/set_state.h"

namespace shoal {

Result<bool> is_attached(SetState& state, InodeId directory_id, std::uint64_t session_id);
Status attach_directory(SetState& state, const pb::Attachment& attachment);
// Returns kNoProject if this set has no attachment, not even an expired one.
Result<ProjectId> get_attached_project(SetState& state, InodeId directory_id);
// Ends the attachment, and refuses those that were already requested. The set keeps its entries.
Status lease_share(SetState& state, InodeId directory_id);
// Returns this set's last change of the directory. Its timestamp is 0 if the set has no record of one.
Result<pb::Decision> get_last_share_change(SetState& state, InodeId directory_id);
// Fails with kNotEmpty, and stays attached, if `slots` hold an entry. Requires that they hold no intent.
Status detach_directory(SetState& state, InodeId directory_id, const SlotSet& slots);
Result<bool> has_wide_entries(SetState& state, InodeId directory_id, const SlotSet& slots);

// Returns the index of the attempt that freezes the directory, if one does.
std::optional<std::uint32_t> find_running_attempt(const SetState& state, InodeId directory_id);
// Starts an attempt, unless one is running or the directory is being removed.
Status begin_widening(SetState& state, InodeId directory_id);
// Sets the response's entries to one page of those that belong to the request's slots once the directory is
// wide.
Status export_entries(SetState& state, const pb::FetchDirectory& request, pb::SetResponse& response);
// True if this set has an attachment of the directory, or an entry in the range of `request`.
Result<bool> has_earlier_copy(SetState& state, const SlotSet& slots, const pb::InstallEntries& request);
// True if this set has a slot whose entries of the directory cannot have changed since
// `attachment.requested_at`.
Result<bool> has_restorable_slots(SetState& state, const pb::Attachment& attachment);
// Ends the page earlier if it would replace more than one page of an earlier copy.
Status limit_replaced_entries(SetState& state, const SlotSet& slots, pb::InstallEntries& request);
// Fails with kUnavailable if the entries may be outdated and must be fetched again.
Status install_entries(SetState& state, const pb::InstallEntries& request, const SlotSet& slots);
// Fails with kConflict unless the attempt is running, and while an entry is leased: the entry's next owner
// would not know of the lease.
Status finish_widening(SetState& state, const pb::SetCommand& command);
// True if the directory has become wide and this set still stores narrow entries of it. Only a listing that
// was pinned before may read those.
bool has_obsolete_entries(const SetState& state, InodeId directory_id);
// True if has_obsolete_entries, and no listing needs them.
bool may_remove_narrow_entries(const SetState& state, InodeId directory_id);
// Removes one page. Has no effect unless may_remove_narrow_entries.
Status remove_narrow_entries(SetState& state, InodeId directory_id);
// Has no effect unless the attempt is running.
void abort_widening(SetState& state, InodeId directory_id, std::uint32_t attempt_index);

Status touch_directories(SetState& state, const pb::TouchDirectories& request);

}  // namespace shoal
