#include "raft/divergence.h"

#include "raft/node.h"

namespace shoal::raft {

bool check_leader_entry(Node& node, LogPosition position) {
  if (position.index > node.applier.get_commit_index()) return true;
  const std::optional<Term> term = node.engine.get_term(position.index);
  if (!term || term == position.term) return true;
  node.mark_diverged(
      fmt::format("a committed entry conflicts with the leader's log: index={} term={} leader_entry_term={}",
                  position.index, *term, position.term));
  return false;
}

bool prepare_known_command(Node& node, const LogEntry& entry) {
  if (node.state_machine.prepare_command(entry.command)) return true;
  node.metadata.edit().set_has_unknown_command(true);
  node.mark_diverged(fmt::format("a committed command is unknown to this release: index={}", entry.index));
  return false;
}

void check_applied_membership(Node& node) {
  if (std::ranges::count(node.memberships.get_applied().diverged_ids(), node.get_id()) != 0)
    node.mark_diverged(kDigestMismatch);
}

Task<Status> recheck_unknown_commands(Node& node) {
  if (!node.metadata.get().has_unknown_command()) co_return {};
  bool knows_all_commands = true;
  SHOAL_CO_TRY(co_await visit_unapplied_entries(node.engine, [&](const LogEntry& entry) {
    if (get_kind(entry) == EntryKind::kCommand && !node.state_machine.prepare_command(entry.command))
      knows_all_commands = false;
  }));
  if (!knows_all_commands) co_return {};
  node.metadata.edit().clear_has_unknown_command();
  node.metadata.edit().clear_divergence();
  node.metadata.save();
  co_return {};
}

}  // namespace shoal::raft
