// The steps of which every namespace mutation is made. A step that passed check_step cannot fail in
// apply_step, provided that its locks were held in between.
//
// A set cannot verify that a client's steps form a valid operation, since the others may be on other sets. So
// apply_step skips whatever is missing and never aborts: every replica would abort at each replay of the log.
#pragma once

#include <optional>

#include "state/namespace/set_state.h"

namespace shoal {

// Shared by the steps of one request.
struct StepContext {
  pb::Outcome& outcome;
  // False for a prepared step, which holds no lock on the inode that its entry names.
  bool may_drop_local_link = false;
  std::uint32_t payload_size = 0;
  std::optional<pb::Entry> renamed_entry;  // Passed from RemoveEntry to InsertEntry.
  InodeId renamed_from = 0;
};

// True if a step on an entry can change the entry's inode too, with no lock or recall.
bool is_local_and_unlocked(const SetState& state, InodeId inode_id);

// Changes nothing. Puts the entry or the attributes that it examined into the outcome. Their link count is 0
// while other intents may change it.
Status check_step(SetState& state, const pb::Step& step, StepContext& context);
Status apply_step(SetState& state, const pb::Step& step, StepContext& context, Timestamp timestamp);

// Assigns the inode id of a prepared step. A file is stored at once, since only this log entry has its
// content. Nobody can find it before the commit, and abort_step removes it.
void prepare_inode(SetState& state, pb::Step::CreateInode& step, StepContext& context);
Status abort_step(SetState& state, const pb::Step& step);

// Updates the change time of the inode that is being renamed, or tells the client to.
Status touch_renamed_inode(SetState& state, StepContext& context);

}  // namespace shoal
