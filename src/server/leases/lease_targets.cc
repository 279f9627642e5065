#include "server/leases/lease_targets.h"

#include <sys/stat.h>

#include "protocol/share_lease_rules.h"
#include "state/namespace/leases.h"
#include "state/namespace/records.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

// A directory's exact times are leased only after this long without a change, so that a series of
// creates recalls them once.
constexpr Duration kQuietPeriod = 1s;

bool is_widening(const SetState& state, InodeId directory_id) {
  return state.widening_candidates.contains(directory_id) ||
         (state.widening_directories.contains(directory_id) && !has_obsolete_entries(state, directory_id));
}

std::optional<LeaseTarget> find_directory_target(const LeaderContext& context,
                                                 const pb::Attributes& attributes) {
  const TimeSource source = get_time_source(attributes.directory(), context.state.get_incarnation().id());
  const bool is_changing = source == TimeSource::kInode
                               ? context.estimate_age(attributes.directory().modified_at()) < kQuietPeriod
                               : source == TimeSource::kShares;
  // The resolution of an intent changes the directory without a recall.
  if (is_changing || is_widening(context.state, attributes.inode_id()) ||
      context.state.transactions.find_conflict({make_inode_key(attributes.inode_id()), true}) != nullptr) {
    return std::nullopt;
  }
  return LeaseTarget{.key = make_directory_attributes_key(attributes.inode_id()), .is_directory = true};
}

// A narrow directory has this mark only while it is quiet.
bool has_attributes_mark(const SetState& state, InodeId directory_id) {
  return state.leases.find(make_directory_attributes_key(directory_id)) != nullptr &&
         !is_widening(state, directory_id);
}

// Of a wide directory, only this set's share counts.
bool is_in_quiet_directory(const LeaderContext& context, const pb::EntryName& name) {
  if (!name.wide()) return has_attributes_mark(context.state, name.directory_id());
  const Result<Timestamp> changed_at =
      get_integer_record(context.state.store, make_key(Table::kDirectoryTime, name.directory_id()));
  return changed_at && (*changed_at == 0 || context.estimate_age(*changed_at) >= kQuietPeriod);
}

}  // namespace

std::optional<LeaseTarget> find_lease_target(const LeaderContext& context, const pb::SetRequest& request,
                                             const pb::SetResponse& response) {
  const pb::Outcome& outcome = response.outcome();
  if (request.has_lookup() && !outcome.has_entry() && !is_in_quiet_directory(context, request.lookup()))
    return std::nullopt;
  if (const InodeId directory_id = request.list_narrow_directory();
      directory_id != 0 && has_attributes_mark(context.state, directory_id) &&
      !response.listing_page().has_snapshot_timestamp())
    return LeaseTarget{.key = make_directory_attributes_key(directory_id), .is_directory = true};
  // A change of a file's first chunk or extended attributes changes its attributes too.
  if (request.has_get_inode() && response.has_inode() && !response.inode().attributes().has_directory())
    return LeaseTarget{.key = make_inode_key(request.get_inode())};
  if (request.has_read_chunk() && S_ISREG(outcome.attributes().mode()) &&
      !outcome.attributes().has_writable_pages())
    return LeaseTarget{.key = make_inode_key(outcome.attributes().inode_id())};
  const bool is_directory =
      S_ISDIR(request.has_lookup() ? outcome.entry().file_type() : outcome.attributes().mode());
  if (!is_directory && request.has_get_permissions()) return std::nullopt;
  if (request.has_lookup()) {
    if (is_widening(context.state, request.lookup().directory_id())) return std::nullopt;
    return LeaseTarget{.key = make_entry_key(request.lookup()), .is_directory = is_directory};
  }
  if (is_directory && request.has_get_attributes())
    return find_directory_target(context, outcome.attributes());
  if (!request.has_get_attributes() && !request.has_get_permissions()) return std::nullopt;
  return LeaseTarget{.key = make_inode_key(outcome.attributes().inode_id()),
                     .covers_permissions_only = is_directory,
                     .is_directory = is_directory};
}

LeaseKey to_lease_key(const std::string& mark_key) {
  if (get_table(mark_key) == Table::kInode) return {.inode_id = parse_inode_id(mark_key)};
  const EntryKeyParts parts = parse_entry_key(mark_key);
  return {parts.directory_id, std::string(parts.name)};
}

}  // namespace shoal
