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
#pragma once

#include <optional>

#include "namespace/set_state.h"

namespace shoal {

bool is_attached(SetState& state, InodeId directory_id);
void attach_directory(SetState& state, const pb::Attachment& attachment);
// Fails with kNotEmpty, and stays attached, if `slots` hold an entry. Requires that they hold no intent.
Status detach_directory(SetState& state, InodeId directory_id, const SlotSet& slots);
bool has_wide_entries(SetState& state, InodeId directory_id, const SlotSet& slots);

// Returns the index of the attempt that freezes the directory, if one does.
std::optional<std::uint32_t> find_running_attempt(const SetState& state, InodeId directory_id);
// Starts an attempt, unless one is running or the directory is being removed.
void begin_widening(SetState& state, InodeId directory_id);
// Adds the entries of a widening directory that belong to `slots` once it is wide.
void export_entries(SetState& state, InodeId directory_id, const SlotSet& slots,
                    google::protobuf::RepeatedPtrField<pb::NamedEntry>& entries);
// Fails with kUnavailable if the entries may be outdated and must be fetched again.
Status install_entries(SetState& state, const pb::InstallEntries& request, const SlotSet& slots);
// Fails with kConflict unless the attempt is running, and while an entry is leased: the entry's next owner
// would not know of the lease.
Status finish_widening(SetState& state, InodeId directory_id, std::uint32_t attempt_index);
// Has no effect unless the attempt is running.
void abort_widening(SetState& state, InodeId directory_id, std::uint32_t attempt_index);

void touch_directories(SetState& state, const pb::TouchDirectories& request);

}  // namespace shoal
