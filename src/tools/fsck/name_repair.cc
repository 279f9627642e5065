#include "tools/fsck/name_repair.h"

#include <algorithm>

#include "base/common/escape.h"
#include "client/client.h"
#include "client/names/lookup.h"
#include "client/names/steps.h"
#include "protocol/revivals.h"
#include "tools/fsck/namespace_check.h"
#include "tools/fsck/ownership_check.h"

namespace shoal::fsck {
namespace {

constexpr std::string_view kLostAndFoundName = "lost+found";
// Bounds the steps of one transaction. The next pass continues.
constexpr std::size_t kMaxRepairedLinkCount = 64;
constexpr Duration kRetryDelay = 200ms;

pb::Step make_add_link(const MisnamedInode& inode) {
  pb::Step step;
  step.set_add_link(inode.inode_id);
  step.mutable_restored_link()->set_unlinked_at(inode.unlinked_at);
  return step;
}

pb::Step make_set_parent(InodeId directory_id, InodeId parent_id) {
  pb::Step step;
  step.mutable_set_parent()->set_directory_id(directory_id);
  step.mutable_set_parent()->set_parent_id(parent_id);
  step.mutable_set_parent()->set_recalls_permissions(true);
  return step;
}

pb::Step make_checked_removal(pb::EntryName name, InodeId inode_id) {
  pb::Step step = make_remove_entry(std::move(name), pb::Step::RemoveEntry::PURPOSE_RENAME);
  step.mutable_remove_entry()->set_checked_inode_id(inode_id);
  return step;
}

// Prepares `step`, which locks the inode. Fails with kStaleHandle if the inode has changed since its check.
Task<Status> lock_unchanged_inode(Transaction& transaction, pb::Step step, const MisnamedInode& inode) {
  SHOAL_CO_TRY(co_await transaction.prepare(std::move(step)));
  // Link steps share their lock, but the outcome of all but the first has no link count.
  const pb::Attributes& attributes = transaction.get_outcome().attributes();
  const bool is_unchanged = attributes.change_time() == inode.change_time &&
                            attributes.link_count() == inode.link_count &&
                            attributes.directory().parent_id() == inode.parent_id;
  co_return is_unchanged ? Status() : ErrorCode::kStaleHandle;
}

Status ignore_concurrent_change(const Status& status) {
  const ErrorCode code = status.code();
  const bool is_changed =
      code == ErrorCode::kStaleHandle || code == ErrorCode::kNotFound || code == ErrorCode::kExists;
  return is_changed ? Status() : status;
}

class NameRepair {
 public:
  NameRepair(Transport& transport, const RouterOptions& options, RepairLogger log_repair)
      : client_(transport, options), session_(transport, options), log_repair_(std::move(log_repair)) {}

  Task<Status> run_passes(AdminClient& admin, FsckOptions options) {
    SHOAL_CO_TRY(co_await client_.connect(options.settle_timeout));
    SHOAL_CO_TRY(co_await session_.router.fetch_layout(options.settle_timeout));
    const auto fetch_recorded_layout = [&admin] { return admin.fetch_layout(); };
    std::optional<MonotonicTime> deadline;
    while (true) {
      SHOAL_CO_ASSIGN(const VolumeLayout layout, co_await admin.fetch_layout());
      revival_count_ = layout.get_revival_count();
      FsckReport report;
      SHOAL_CO_TRY(co_await check_ownership(session_.router, fetch_recorded_layout, options, report));
      const bool has_all_owners = report.is_clean();
      SHOAL_CO_ASSIGN(stable_inodes_, co_await check_names(session_.router, options, revival_count_, report));
      if (!has_all_owners || report.may_have_missed_slots) {
        co_return Error{ErrorCode::kUnavailable,
                        "a repair needs one stable owner for each slot: run `shoal rebalance wait` first"};
      }
      // A directory never becomes narrow again, so this also validates the ids that the check has used.
      report.lost_wide_directory_ids.insert(options.lost_wide_directory_ids.begin(),
                                            options.lost_wide_directory_ids.end());
      SHOAL_CO_ASSIGN(const auto lost_ids, co_await omit_wide_directories(report.lost_wide_directory_ids));
      if (std::exchange(options.lost_wide_directory_ids, lost_ids) != lost_ids) continue;
      has_repaired_ = has_deferred_work_ = false;
      // Link counts come first: they prevent the loss of files, and do not depend on /lost+found.
      SHOAL_CO_TRY(co_await raise_link_counts(report));
      if (!has_repaired_ && layout.get_repaired_revival_count() < revival_count_)
        SHOAL_CO_TRY(co_await release_orphans(admin, report));
      if (!has_repaired_) SHOAL_CO_TRY(co_await repair_entries(report));
      if (has_repaired_) {
        deadline.reset();
        continue;
      }
      const MonotonicTime now = session_.get_loop().now();
      if (!deadline) deadline = now + options.settle_timeout;
      if (!has_deferred_work_ || now >= *deadline) break;
      co_await sleep_for(session_.get_loop(), kRetryDelay);
    }
    co_await client_.disconnect(options.settle_timeout);
    if (!has_deferred_work_) co_return {};
    co_return make_error(
        ErrorCode::kUnavailable,
        "the repair is incomplete, because files from before the revival changed during every "
        "check for {} s: pause the clients and repeat it",
        options.settle_timeout / 1s);
  }

 private:
  // A scan can miss a name that is being renamed. A repair would then give the inode a name too many.
  [[nodiscard]] bool has_exact_names(InodeId inode_id) const {
    return stable_inodes_ >=
           (predates_revival(inode_id, revival_count_) ? StableInodes::kBeforeRevival : StableInodes::kAll);
  }

  // Lets the sets free the orphans from before the revival, if the check proves that none has a name.
  Task<Status> release_orphans(AdminClient& admin, const FsckReport& report) {
    if (stable_inodes_ == StableInodes::kNone ||
        predates_revival(report.min_unsafe_file_id, revival_count_)) {
      has_deferred_work_ = true;
      co_return {};
    }
    pb::ConfigRequest request;
    request.set_record_repair(revival_count_);
    co_return to_status(co_await admin.call(std::move(request)));
  }

  Task<Result<std::set<InodeId>>> omit_wide_directories(const std::set<InodeId>& directory_ids) {
    std::set<InodeId> remaining_ids;
    for (const InodeId directory_id : directory_ids) {
      const Result<Attributes> directory = co_await client_.get_attributes(directory_id);
      if (directory.code() != ErrorCode::kNotFound) SHOAL_CO_TRY(directory);
      if (!directory || !directory->is_wide) remaining_ids.insert(directory_id);
    }
    co_return remaining_ids;
  }

  // Needs no exact names: a link too many only keeps a file.
  Task<Status> raise_link_counts(const FsckReport& report) {
    for (const MisnamedInode& inode : report.misnamed_inodes) {
      if (inode.lacks_links()) SHOAL_CO_TRY(ignore_concurrent_change(co_await raise_link_count(inode)));
    }
    co_return {};
  }

  Task<Status> repair_entries(const FsckReport& report) {
    naming_directory_ids_.clear();
    for (const MisnamedInode& inode : report.misnamed_inodes) {
      if (!S_ISDIR(inode.file_type)) continue;
      std::vector<InodeId>& directory_ids = naming_directory_ids_[inode.inode_id];
      for (const auto& [directory_id, name] : inode.names) directory_ids.push_back(directory_id);
    }
    for (const MisnamedInode& inode : report.misnamed_inodes) {
      if (!has_exact_names(inode.inode_id)) {
        has_deferred_work_ = true;
      } else if (S_ISDIR(inode.file_type)) {
        SHOAL_CO_TRY(ignore_concurrent_change(co_await repair_directory(inode)));
      } else if (inode.names.size() < inode.link_count) {
        SHOAL_CO_TRY(ignore_concurrent_change(co_await add_file_names(inode)));
      }
    }
    // A cycle of parent ids is a cycle of names only once each directory's name is in its parent.
    if (has_repaired_ || report.cyclic_directory_ids.empty()) co_return {};
    if (!naming_directory_ids_.empty() || !report.is_complete() ||
        report.misnamed_inodes.size() == FsckReport::kMaxMisnamedInodeCount) {
      has_deferred_work_ = true;
      co_return {};
    }
    for (const InodeId directory_id : report.cyclic_directory_ids)
      SHOAL_CO_TRY(ignore_concurrent_change(co_await break_cycle(directory_id)));
    co_return {};
  }

  Task<Status> raise_link_count(const MisnamedInode& inode) {
    const std::size_t added_count = std::min(inode.names.size() - inode.link_count, kMaxRepairedLinkCount);
    const auto plan = [&](Transaction& transaction) -> Task<Status> {
      transaction.set_decision_slot(get_slot(inode.inode_id));
      SHOAL_CO_TRY(co_await lock_unchanged_inode(transaction, make_add_link(inode), inode));
      for (std::size_t index = 1; index < added_count; ++index)
        SHOAL_CO_TRY(co_await transaction.prepare(make_add_link(inode)));
      co_return co_await transaction.commit({});
    };
    SHOAL_CO_TRY(co_await Transaction::run(session_, plan));
    record_repair(fmt::format("raised the link count of inode {} to {}", inode.inode_id,
                              inode.link_count + added_count));
    co_return {};
  }

  Task<Status> add_file_names(const MisnamedInode& inode) {
    const std::size_t added_count = std::min(inode.link_count - inode.names.size(), kMaxRepairedLinkCount);
    SHOAL_CO_ASSIGN(const auto locations, co_await find_unused_names(inode.inode_id, added_count));
    const auto plan = [&](Transaction& transaction) -> Task<Status> {
      transaction.set_decision_slot(get_slot(inode.inode_id));
      // These two steps only advance the change time, which makes a concurrent repair skip the inode.
      SHOAL_CO_TRY(co_await lock_unchanged_inode(transaction, make_add_link(inode), inode));
      SHOAL_CO_TRY(co_await transaction.prepare(make_drop_link(inode.inode_id)));
      for (const Location& location : locations) {
        SHOAL_CO_TRY(co_await transaction.prepare(
            make_insert_entry(session_.make_entry_name(location), inode.inode_id, inode.file_type)));
      }
      co_return co_await transaction.commit({});
    };
    SHOAL_CO_TRY(co_await Transaction::run(session_, plan));
    for (const Location& location : locations) record_new_name(inode.inode_id, location);
    co_return {};
  }

  // True if the check found a path from the root to `directory_id` that does not contain `excluded_id`.
  Task<Result<bool>> is_reachable(InodeId directory_id, InodeId excluded_id) {
    std::set<InodeId> visited_ids{excluded_id};
    for (std::vector<InodeId> pending_ids{directory_id}; !pending_ids.empty();) {
      const InodeId ancestor_id = pending_ids.back();
      pending_ids.pop_back();
      if (ancestor_id == kRootInodeId) co_return true;
      if (!visited_ids.insert(ancestor_id).second) continue;
      if (const auto position = naming_directory_ids_.find(ancestor_id);
          position != naming_directory_ids_.end()) {
        pending_ids.insert(pending_ids.end(), position->second.begin(), position->second.end());
        continue;
      }
      const Result<Attributes> ancestor = co_await client_.get_attributes(ancestor_id);
      if (ancestor.code() != ErrorCode::kNotFound) SHOAL_CO_TRY(ancestor);
      if (ancestor) pending_ids.push_back(ancestor->parent_id);
    }
    co_return false;
  }

  // Prefers a reachable name, and then that in the directory's parent. `locations` must not be empty.
  Task<Result<Location>> choose_kept_name(const MisnamedInode& inode, std::vector<Location> locations) {
    if (locations.size() == 1) co_return locations.front();
    const auto in_parent = std::ranges::find(locations, inode.parent_id, &Location::directory_id);
    if (in_parent != locations.end()) std::iter_swap(locations.begin(), in_parent);
    for (const Location& location : locations) {
      SHOAL_CO_ASSIGN(const bool has_path, co_await is_reachable(location.directory_id, inode.inode_id));
      if (has_path) co_return location;
    }
    co_return locations.front();
  }

  // Leaves the directory one name, and makes the parent id agree with it.
  Task<Status> repair_directory(const MisnamedInode& inode) {
    std::vector<Location> locations;
    locations.reserve(inode.names.size());
    for (const auto& [directory_id, name] : inode.names) locations.push_back({directory_id, name});
    if (locations.empty()) {
      SHOAL_CO_ASSIGN(locations, co_await find_unused_names(inode.inode_id, 1));
    }
    SHOAL_CO_ASSIGN(const Location kept, co_await choose_kept_name(inode, locations));
    const auto plan = [&](Transaction& transaction) -> Task<Status> {
      transaction.set_decision_slot(get_slot(inode.inode_id));
      SHOAL_CO_TRY(co_await lock_unchanged_inode(transaction,
                                                 make_set_parent(inode.inode_id, kept.directory_id), inode));
      // Neither a move nor another repair need advance the change time. From here on, the lock excludes both.
      if (!inode.names.empty()) {
        SHOAL_CO_ASSIGN(const pb::Outcome outcome, co_await fetch_entry(session_, kept));
        if (outcome.entry().inode_id() != inode.inode_id) co_return ErrorCode::kStaleHandle;
      }
      for (const Location& location : locations) {
        if (location == kept && !inode.names.empty()) continue;
        const pb::EntryName name = session_.make_entry_name(location);
        pb::Step step = location == kept ? make_insert_entry(name, inode.inode_id, S_IFDIR)
                                         : make_checked_removal(name, inode.inode_id);
        SHOAL_CO_TRY(co_await transaction.prepare(std::move(step)));
      }
      co_return co_await transaction.commit({});
    };
    SHOAL_CO_TRY(co_await Transaction::run(session_, plan));
    co_await announce_directory_move(session_, inode.inode_id, kept);
    if (inode.names.empty()) {
      record_new_name(inode.inode_id, kept);
    } else {
      naming_directory_ids_[inode.inode_id] = {kept.directory_id};
      record_repair(fmt::format("made entry \"{}\" of directory {} the only name of directory {}",
                                escape_name(kept.name), kept.directory_id, inode.inode_id));
    }
    co_return {};
  }

  // Locks the parent ids from `parent_id` up to `directory_id`. Fails with kStaleHandle unless they lead
  // there, and the check has seen all names of each of these directories.
  Task<Status> lock_cycle(Transaction& transaction, InodeId directory_id, InodeId parent_id) {
    std::set<InodeId> member_ids{directory_id};
    while (parent_id != directory_id) {
      if (parent_id == kRootInodeId || !member_ids.insert(parent_id).second)
        co_return ErrorCode::kStaleHandle;
      pb::Step step;
      step.set_hold_parent(parent_id);
      SHOAL_CO_TRY(co_await transaction.prepare(std::move(step)));
      parent_id = transaction.get_outcome().attributes().directory().parent_id();
    }
    if (std::ranges::all_of(member_ids, [this](InodeId id) { return has_exact_names(id); })) co_return {};
    has_deferred_work_ = true;
    co_return ErrorCode::kStaleHandle;
  }

  // Moves the directory from `source` to /lost+found, if it is still its own ancestor at the commit.
  Task<Status> move_cyclic_directory(InodeId directory_id, const Location& source) {
    SHOAL_CO_ASSIGN(const auto locations, co_await find_unused_names(directory_id, 1));
    const Location& destination = locations.front();
    const auto plan = [&](Transaction& transaction) -> Task<Status> {
      transaction.set_decision_slot(get_slot(directory_id));
      SHOAL_CO_TRY(co_await transaction.prepare(make_set_parent(directory_id, destination.directory_id)));
      SHOAL_CO_TRY(co_await lock_cycle(transaction, directory_id, source.directory_id));
      SHOAL_CO_TRY(
          co_await transaction.prepare(make_checked_removal(session_.make_entry_name(source), directory_id)));
      SHOAL_CO_TRY(co_await transaction.prepare(
          make_insert_entry(session_.make_entry_name(destination), directory_id, S_IFDIR)));
      co_return co_await transaction.commit({});
    };
    SHOAL_CO_TRY(co_await Transaction::run(session_, plan));
    co_await announce_directory_move(session_, directory_id, destination);
    record_new_name(directory_id, destination);
    co_return {};
  }

  Task<Status> break_cycle(InodeId directory_id) {
    SHOAL_CO_ASSIGN(const Attributes directory, co_await client_.get_attributes(directory_id));
    SHOAL_CO_ASSIGN(const InodeId lost_and_found_id, co_await open_lost_and_found());
    if (directory.parent_id == lost_and_found_id) co_return {};
    const std::unique_ptr<DirectoryStream> stream = client_.open_directory(directory.parent_id);
    while (true) {
      SHOAL_CO_ASSIGN(const std::vector<DirectoryEntry> entries, co_await stream->read_page());
      if (entries.empty()) co_return {};
      const auto entry = std::ranges::find(entries, directory_id, &DirectoryEntry::inode_id);
      if (entry == entries.end()) continue;
      const Location source{directory.parent_id, entry->name};
      co_return co_await move_cyclic_directory(directory_id, source);
    }
  }

  // Creates /lost+found if it is missing.
  Task<Result<InodeId>> open_lost_and_found() {
    const Location location{kRootInodeId, std::string(kLostAndFoundName)};
    SHOAL_CO_ASSIGN(const Attributes root, co_await client_.get_permissions(kRootInodeId));
    NewFile new_directory;
    new_directory.mode = S_IFDIR | 0700;
    new_directory.uid = root.uid;
    new_directory.gid = root.gid;
    Result<Attributes> directory = co_await client_.lookup(location);
    if (directory.code() == ErrorCode::kNotFound)
      directory = co_await client_.create(location, new_directory);
    if (directory.code() == ErrorCode::kExists) directory = co_await client_.lookup(location);
    if (!directory) {
      co_return make_error(ErrorCode::kUnavailable, "cannot create /{}: {}", kLostAndFoundName,
                           directory.error().to_string());
    }
    // The lost parent may have been all that protected a file.
    if (S_ISDIR(directory->mode) && (directory->mode & 077) == 0 &&
        (directory->uid == 0 || directory->uid == root.uid)) {
      co_return directory->inode_id;
    }
    co_return make_error(ErrorCode::kNotPermitted,
                         "/{} is not a private directory of the root directory's owner, so rename it: "
                         "mode={:#o} uid={}",
                         kLostAndFoundName, directory->mode, directory->uid);
  }

  // Returns `name_count` locations in /lost+found: ID, ID.1, ID.2 and so on.
  Task<Result<std::vector<Location>>> find_unused_names(InodeId inode_id, std::size_t name_count) {
    SHOAL_CO_ASSIGN(const InodeId directory_id, co_await open_lost_and_found());
    std::vector<Location> locations;
    for (std::size_t index = 0; locations.size() < name_count; ++index) {
      const Location location{directory_id,
                              index == 0 ? std::to_string(inode_id) : fmt::format("{}.{}", inode_id, index)};
      const Result<pb::Outcome> entry = co_await fetch_entry(session_, location);
      if (entry.code() != ErrorCode::kNotFound) SHOAL_CO_TRY(entry);
      if (!entry) locations.push_back(location);
    }
    co_return locations;
  }

  void record_new_name(InodeId inode_id, const Location& location) {
    record_repair(fmt::format("gave inode {} the name /{}/{}", inode_id, kLostAndFoundName, location.name));
  }

  void record_repair(const std::string& message) {
    has_repaired_ = true;
    log_repair_(message);
  }

  Client client_;
  Session session_;  // For the transactions that no operation of a Client runs.
  RepairLogger log_repair_;
  // For each misnamed directory of the current pass, the directories that have an entry for it.
  std::map<InodeId, std::vector<InodeId>> naming_directory_ids_;
  // These describe the current pass.
  std::uint64_t revival_count_ = 0;
  StableInodes stable_inodes_ = StableInodes::kNone;
  bool has_repaired_ = false;
  bool has_deferred_work_ = false;  // A concurrent change has made a part of the check inconclusive.
};

}  // namespace

Task<Status> repair_names(AdminClient& client, FsckOptions options, RepairLogger log_repair) {
  SHOAL_CO_ASSIGN(const VolumeLayout layout, co_await client.fetch_layout());
  RouterOptions router_options{.request_timeout = options.settle_timeout};
  for (const SetId set_id : layout.list_current_sets()) {
    for (const pb::ServerEndpoint& server : layout.find_set(set_id)->servers())
      router_options.seed_addresses.push_back(server.address());
  }
  options.consume_fault = [](const Fault& /*fault*/) {};  // Bounds the memory of the reports.
  NameRepair repair(client.get_transport(), router_options, std::move(log_repair));
  co_return co_await repair.run_passes(client, std::move(options));
}

}  // namespace shoal::fsck
