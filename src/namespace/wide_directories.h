// A set's part in wide directories: attaching, detaching and widening.
//
// A set changes entries of a wide directory only while it is attached. It attaches with what the directory's
// home told it, unless it has detached or acquired slots since it asked. Removing the directory blocks those
// answers at the home, and then detaches the owner of every slot.
//
// Widening freezes a narrow directory, has the owner of every slot copy its share of the entries, and then
// marks the directory wide. It is never aborted, so no copied entry can become stale.
#pragma once

#include "namespace/set_state.h"

namespace shoal {

bool is_attached(SetState& state, InodeId directory_id);
void attach_directory(SetState& state, const pb::Attachment& attachment);
// Fails with kNotEmpty, and stays attached, if `slots` hold an entry. Requires that they hold no intent.
Status detach_directory(SetState& state, InodeId directory_id, const SlotSet& slots);
bool has_wide_entries(SetState& state, InodeId directory_id, const SlotSet& slots);

void begin_widening(SetState& state, InodeId directory_id);
// Adds the entries of a widening directory that belong to `slots` once it is wide.
void export_entries(SetState& state, InodeId directory_id, const SlotSet& slots,
                    google::protobuf::RepeatedPtrField<pb::NamedEntry>& entries);
// Fails with kUnavailable if the entries may be outdated and must be fetched again.
Status install_entries(SetState& state, const pb::InstallEntries& request);
// Fails with kConflict while an entry is leased: the entry's next owner would not know of the lease.
Status finish_widening(SetState& state, InodeId directory_id);

void touch_directories(SetState& state, const pb::TouchDirectories& request);

}  // namespace shoal
