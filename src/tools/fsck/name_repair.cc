#include "tools/fsck/name_repair.h"

#include <algorithm>

#include "base/common/escape.h"
#include "client/client.h"
#include "client/names/lookup.h"
#include "client/names/steps.h"
#include "protocol/inode_number.h"
#include "tools/fsck/namespace_check.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {
namespace {

constexpr std::string_view kLostAndFoundName = "lost+found";
// Bounds the steps of one transaction. The next pass continues.
constexpr std::size_t kMaxRepairedLinkCount = 64;
constexpr std::size_t kMaxConcurrentRepairCount = 128;
constexpr std::uint32_t kMaxRemovedEntryCount = 256;  // In one command.

std::string make_indexed_name(std::string_view name, std::size_t index) {
  return index == 0 ? std::string(name) : fmt::format("{}.{}", name, index);
}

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

// `inode` has the attributes that the transaction has locked.
pb::Step make_repaired_entry(pb::EntryName name, const pb::Attributes& inode) {
  pb::Step step =
      make_insert_entry(std::move(name), inode.inode_id(), inode.mode() & S_IFMT, inode.project_id());
  step.mutable_insert_entry()->set_ignores_project(true);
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

// Prepares steps that change only the change time, so that a former leader's repair cannot also succeed.
Task<Status> advance_change_time(Transaction& transaction, const MisnamedInode& inode) {
  SHOAL_CO_TRY(co_await lock_unchanged_inode(transaction, make_add_link(inode), inode));
  co_return co_await transaction.prepare(make_drop_link(inode.inode_id));
}

class NameRepair {
 public:
  NameRepair(const RepairRequest& request, const RouterOptions& options)
      : request_(request), client_(request.transport, options), session_(request.transport, options) {}

  Task<Status> run_passes(FsckOptions options) {
    SHOAL_CO_TRY(co_await client_.connect(options.settle_timeout));
    session_.layout = request_.recorded_layout;
    SHOAL_CO_ASSIGN(const SetDescriptions descriptions, co_await describe_sets(session_.router));
    revived_slots_ = get_revived_slots(descriptions);
    options.count_records = [this](std::size_t record_count) {
      record_count_ += record_count;
      report_progress();
    };
    do {
      needs_pass_ = false;
      FsckReport report;
      // A widening may lack the space to finish until clients remove files.
      SHOAL_CO_ASSIGN(options.widening_directory_ids, co_await list_widening_directories());
      SHOAL_CO_TRY(co_await check_namespace(session_.router, options, report));
      SHOAL_CO_ASSIGN(const std::set<InodeId> widening_ids, co_await list_widening_directories());
      if (!report.is_complete() || widening_ids != options.widening_directory_ids)
        co_return Error{ErrorCode::kUnavailable, "a handoff or a widening changed records during the check"};
      // The other repairs count names, so every entry must first belong to a directory.
      for (const auto& [directory_id, project_id] : report.lost_wide_directories)
        SHOAL_CO_TRY(co_await repair_wide_entries(directory_id, project_id));
      // Link counts prevent the loss of files, and do not depend on /lost+found.
      if (!needs_pass_) SHOAL_CO_TRY(co_await repair_link_counts(report));
      if (needs_pass_) continue;
      SHOAL_CO_TRY(co_await repair_entries(report));
    } while (needs_pass_);
    co_await client_.disconnect(options.settle_timeout);
    co_return {};
  }

 private:
  Task<Result<std::set<InodeId>>> list_widening_directories() {
    static constexpr std::array kTables = {Table::kWidening};
    std::set<InodeId> directory_ids;
    const auto add_page = [&directory_ids](SetId /*set_id*/, const RecordPage& page) -> Task<Status> {
      for (const pb::Record& record : page) {
        if (pb::Widening widening; widening.ParseFromString(record.value()) && widening.finished_at() == 0)
          directory_ids.insert(parse_inode_id(record.key()));
      }
      co_return {};
    };
    SHOAL_CO_TRY(co_await scan_volume(session_.router, FsckOptions().page_size, add_page, kTables));
    co_return directory_ids;
  }

  // Nothing frees an inode that lacks a name. So the recovery must end even if `repair` is refused, as for
  // space, which only clients can free.
  Task<Status> try_naming(InodeId inode_id, Task<Status> repair) {
    const Status status = co_await repair;
    if (status || status.code() == ErrorCode::kTimeout || status.code() == ErrorCode::kUnavailable)
      co_return status;
    session_.get_loop().get_logger().warn("recovery: cannot name inode {} in this pass: {}",
                                          encode_inode_number(inode_id), status.error().to_string());
    co_return {};
  }

  Task<Status> run_concurrently(std::vector<Task<Status>> repairs) {
    for (std::span<Task<Status>> remaining = repairs; !remaining.empty();) {
      const auto batch = remaining.first(std::min(remaining.size(), kMaxConcurrentRepairCount));
      remaining = remaining.subspan(batch.size());
      std::vector<Task<Status>> tasks(std::move_iterator(batch.begin()), std::move_iterator(batch.end()));
      for (const Status& status : co_await await_all(session_.get_loop(), std::move(tasks)))
        SHOAL_CO_TRY(status);
    }
    co_return {};
  }

  // No widening begins on a fenced set, so a narrow directory stays narrow.
  Task<Status> repair_wide_entries(InodeId directory_id, std::optional<ProjectId> project_id) {
    pb::SetRequest request;
    request.set_get_inode(directory_id);
    const SetReply reply = co_await session_.router.call_slot(get_slot(directory_id), request);
    if (reply.get_code() != ErrorCode::kNotFound) {
      SHOAL_CO_TRY(reply.get_status());
      needs_pass_ = true;
      if (reply.response.inode().attributes().directory().spread() != pb::SPREAD_NARROW) co_return {};
      co_return co_await remove_wide_entries(directory_id);
    }
    // The directory's own entries are the last resort: those of /lost+found keep the projects of their files.
    if (!project_id) {
      SHOAL_CO_ASSIGN(project_id, co_await find_project_of_entries(directory_id));
    }
    request.mutable_repair_directory()->set_directory_id(directory_id);
    request.mutable_repair_directory()->set_project_id(*project_id);
    const SlotSet home_slots(Interval{get_slot(directory_id), get_slot(directory_id) + 1});
    SHOAL_CO_TRY(co_await session_.router.call_owners(home_slots, request));
    record_repair(fmt::format("created the lost wide directory {}", encode_inode_number(directory_id)));
    co_return {};
  }

  // Returns the project of a wide directory, as one of its entries states it.
  Task<Result<ProjectId>> find_project_of_entries(InodeId directory_id) {
    const std::string prefix = make_key(Table::kWideEntry, directory_id);
    pb::SetRequest scan;
    scan.mutable_scan_records()->set_end(get_prefix_end(prefix));
    scan.mutable_scan_records()->set_limit(kMaxRemovedEntryCount);
    for (const SetId set_id : session_.layout.list_current_sets()) {
      scan.mutable_scan_records()->set_begin(prefix);
      while (!scan.scan_records().begin().empty()) {
        const SetReply page = co_await session_.router.call_set(set_id, scan);
        SHOAL_CO_TRY(page.get_status());
        for (const pb::Record& record : page.response.records()) {
          if (pb::Entry entry; entry.ParseFromString(record.value()))
            co_return is_project_root(entry) ? kNoProject : entry.project_id();
        }
        scan.mutable_scan_records()->set_begin(page.response.next_key());
      }
    }
    co_return kNoProject;
  }

  Task<Status> remove_wide_entries(InodeId directory_id) {
    const std::string prefix = make_key(Table::kWideEntry, directory_id);
    pb::SetRequest scan;
    scan.mutable_scan_records()->set_end(get_prefix_end(prefix));
    scan.mutable_scan_records()->set_limit(kMaxRemovedEntryCount);
    pb::SetRequest removal;
    removal.mutable_repair_directory()->set_directory_id(directory_id);
    const auto add_name = [](pb::SetRequest& request, const std::string& name) {
      request.mutable_repair_directory()->add_removed_names(name);
    };
    for (const SetId set_id : session_.layout.list_current_sets()) {
      scan.mutable_scan_records()->set_begin(prefix);
      while (!scan.scan_records().begin().empty()) {
        const SetReply page = co_await session_.router.call_set(set_id, scan);
        SHOAL_CO_TRY(page.get_status());
        std::multimap<Slot, std::string> names;
        for (const pb::Record& record : page.response.records()) {
          const EntryKeyParts key = parse_entry_key(record.key());
          names.emplace(get_slot(key.hash), key.name);
        }
        SHOAL_CO_TRY(co_await session_.router.call_item_owners(names, removal, add_name));
        scan.mutable_scan_records()->set_begin(page.response.next_key());
      }
    }
    record_repair(fmt::format("removed the wide entries of the narrow directory {}",
                              encode_inode_number(directory_id)));
    co_return {};
  }

  Task<Status> repair_link_counts(const FsckReport& report) {
    std::vector<Task<Status>> repairs;
    for (const MisnamedInode& inode : report.misnamed_inodes) {
      if (inode.lacks_links()) repairs.push_back(repair_link_count(inode));
    }
    return run_concurrently(std::move(repairs));
  }

  Task<Status> repair_entries(const FsckReport& report) {
    naming_directory_ids_.clear();
    for (const MisnamedInode& inode : report.misnamed_inodes) {
      if (!S_ISDIR(inode.file_type)) continue;
      std::vector<InodeId>& directory_ids = naming_directory_ids_[inode.inode_id];
      for (const auto& [directory_id, name] : inode.names) directory_ids.push_back(directory_id);
    }
    std::vector<Task<Status>> file_repairs;
    for (const MisnamedInode& inode : report.misnamed_inodes) {
      const bool is_directory = S_ISDIR(inode.file_type);
      Task<Status> repair =
          try_naming(inode.inode_id, is_directory ? repair_directory(inode) : add_file_names(inode));
      // The name of a directory depends on those of others, and only one repair may open /lost+found.
      if (is_directory || lost_and_found_id_ == 0) {
        SHOAL_CO_TRY(co_await repair);
      } else {
        file_repairs.push_back(std::move(repair));
      }
    }
    SHOAL_CO_TRY(co_await run_concurrently(std::move(file_repairs)));
    // A cycle of parent ids is a cycle of names only once each directory's name is in its parent.
    if (needs_pass_ || !naming_directory_ids_.empty()) co_return {};
    for (const InodeId directory_id : report.cyclic_directory_ids)
      SHOAL_CO_TRY(co_await try_naming(directory_id, break_cycle(directory_id)));
    co_return {};
  }

  // If intact sets hold the inode and a name for each of its links, a rename or an unlink has removed its
  // other names. Otherwise any of them may be current.
  Task<Status> repair_link_count(const MisnamedInode& inode) {
    if (request_.recovery.checks_all_files() || inode.link_count == 0 ||
        revived_slots_.contains(get_slot(inode.inode_id))) {
      co_return co_await raise_link_count(inode);
    }
    std::vector<Location> revived_locations;
    for (const auto& [directory_id, name] : inode.names) {
      const Location location{directory_id, name};
      SHOAL_CO_ASSIGN(const auto directory, co_await fetch_stored_attributes(session_.router, directory_id));
      if (!directory) co_return co_await raise_link_count(inode);
      const bool is_wide = directory->directory().spread() == pb::SPREAD_WIDE;
      if (revived_slots_.contains(get_slot(is_wide ? hash_name(directory_id, name) : directory_id)))
        revived_locations.push_back(location);
    }
    if (inode.names.size() - revived_locations.size() != inode.link_count)
      co_return co_await raise_link_count(inode);
    for (const Location& location : revived_locations) SHOAL_CO_TRY(co_await remove_name(inode, location));
    co_return {};
  }

  Task<Status> remove_name(const MisnamedInode& inode, const Location& location) {
    const auto plan = [&](Transaction& transaction) -> Task<Status> {
      transaction.set_decision_slot(get_slot(inode.inode_id));
      SHOAL_CO_TRY(co_await advance_change_time(transaction, inode));
      SHOAL_CO_TRY(co_await transaction.prepare(
          make_checked_removal(session_.make_entry_name(location), inode.inode_id)));
      co_return co_await transaction.commit({});
    };
    SHOAL_CO_TRY(co_await Transaction::run(session_, plan));
    record_repair(fmt::format("removed the former name \"{}\" of inode {} from directory {}",
                              escape_name(location.name), encode_inode_number(inode.inode_id),
                              encode_inode_number(location.directory_id)));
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
    record_repair(fmt::format("raised the link count of inode {} to {}", encode_inode_number(inode.inode_id),
                              inode.link_count + added_count));
    co_return {};
  }

  Task<Status> add_file_names(const MisnamedInode& inode) {
    const std::size_t added_count = std::min(inode.link_count - inode.names.size(), kMaxRepairedLinkCount);
    SHOAL_CO_ASSIGN(const auto locations, co_await find_unused_names(inode.inode_id, added_count));
    const auto plan = [&](Transaction& transaction) -> Task<Status> {
      transaction.set_decision_slot(get_slot(inode.inode_id));
      SHOAL_CO_TRY(co_await advance_change_time(transaction, inode));
      const pb::Attributes attributes = transaction.get_outcome().attributes();
      for (const Location& location : locations) {
        SHOAL_CO_TRY(co_await transaction.prepare(
            make_repaired_entry(session_.make_entry_name(location), attributes)));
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
      const pb::Attributes attributes = transaction.get_outcome().attributes();
      // Neither a move nor another repair need advance the change time. From here on, the lock excludes both.
      if (!inode.names.empty()) {
        SHOAL_CO_ASSIGN(const pb::Outcome outcome, co_await fetch_entry(session_, kept));
        if (outcome.entry().inode_id() != inode.inode_id) co_return ErrorCode::kStaleHandle;
      }
      for (const Location& location : locations) {
        if (location == kept && !inode.names.empty()) continue;
        const pb::EntryName name = session_.make_entry_name(location);
        pb::Step step = location == kept ? make_repaired_entry(name, attributes)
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
                                escape_name(kept.name), encode_inode_number(kept.directory_id),
                                encode_inode_number(inode.inode_id)));
    }
    co_return {};
  }

  // Locks the parent ids from `parent_id` up to `directory_id`. Fails with kStaleHandle unless they lead
  // there.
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
    co_return {};
  }

  // Moves the directory from `source` to /lost+found, if it is still its own ancestor at the commit.
  Task<Status> move_cyclic_directory(InodeId directory_id, const Location& source) {
    SHOAL_CO_ASSIGN(const auto locations, co_await find_unused_names(directory_id, 1));
    const Location& destination = locations.front();
    const auto plan = [&](Transaction& transaction) -> Task<Status> {
      transaction.set_decision_slot(get_slot(directory_id));
      SHOAL_CO_TRY(co_await transaction.prepare(make_set_parent(directory_id, destination.directory_id)));
      const pb::Attributes attributes = transaction.get_outcome().attributes();
      SHOAL_CO_TRY(co_await lock_cycle(transaction, directory_id, source.directory_id));
      SHOAL_CO_TRY(
          co_await transaction.prepare(make_checked_removal(session_.make_entry_name(source), directory_id)));
      SHOAL_CO_TRY(co_await transaction.prepare(
          make_repaired_entry(session_.make_entry_name(destination), attributes)));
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

  // Returns /lost+found, or the first of /lost+found.1, /lost+found.2 and so on that is missing or private.
  Task<Result<InodeId>> open_lost_and_found() {
    if (lost_and_found_id_ != 0) co_return lost_and_found_id_;
    SHOAL_CO_ASSIGN(const Attributes root, co_await client_.get_permissions(kRootInodeId));
    NewFile new_directory;
    new_directory.mode = S_IFDIR | 0700;
    new_directory.uid = root.uid;
    new_directory.gid = root.gid;
    for (std::size_t index = 0; lost_and_found_id_ == 0; ++index) {
      lost_and_found_name_ = make_indexed_name(kLostAndFoundName, index);
      const Location location{kRootInodeId, lost_and_found_name_};
      Result<Attributes> directory = co_await client_.create(location, new_directory);
      if (directory.code() == ErrorCode::kExists) {
        SHOAL_CO_ASSIGN(const pb::Outcome outcome, co_await fetch_entry(session_, location));
        directory = co_await client_.get_permissions(outcome.entry().inode_id());
        if (directory.code() == ErrorCode::kNotFound) continue;
      }
      SHOAL_CO_TRY(directory);
      // The lost parent may have been all that protected a file.
      if (S_ISDIR(directory->mode) && (directory->mode & 077) == 0 &&
          (directory->uid == 0 || directory->uid == root.uid)) {
        lost_and_found_id_ = directory->inode_id;
      }
    }
    co_return lost_and_found_id_;
  }

  // Returns `name_count` locations in /lost+found: the inode number N, N.1, N.2 and so on.
  Task<Result<std::vector<Location>>> find_unused_names(InodeId inode_id, std::size_t name_count) {
    SHOAL_CO_ASSIGN(const InodeId directory_id, co_await open_lost_and_found());
    std::vector<Location> locations;
    for (std::size_t index = 0; locations.size() < name_count; ++index) {
      const Location location{directory_id,
                              make_indexed_name(std::to_string(encode_inode_number(inode_id)), index)};
      const Result<pb::Outcome> entry = co_await fetch_entry(session_, location);
      if (entry.code() != ErrorCode::kNotFound) SHOAL_CO_TRY(entry);
      if (!entry) locations.push_back(location);
    }
    co_return locations;
  }

  void record_new_name(InodeId inode_id, const Location& location) {
    record_repair(fmt::format("gave inode {} the name /{}/{}", encode_inode_number(inode_id),
                              lost_and_found_name_, location.name));
  }

  void record_repair(const std::string& message) {
    needs_pass_ = true;
    ++repair_count_;
    session_.get_loop().get_logger().info("recovery: {}", message);
    report_progress();
  }

  void report_progress() const {
    request_.report_progress(
        fmt::format("repairing names: record_count={} repair_count={}", record_count_, repair_count_));
  }

  const RepairRequest& request_;
  Client client_;
  Session session_;  // For the transactions that no operation of a Client runs.
  SlotSet revived_slots_;
  InodeId lost_and_found_id_ = 0;
  std::string lost_and_found_name_;
  // For each misnamed directory of the current pass, the directories that have an entry for it.
  std::map<InodeId, std::vector<InodeId>> naming_directory_ids_;
  bool needs_pass_ = false;  // The report of the current pass is outdated.
  std::uint64_t record_count_ = 0;
  std::uint64_t repair_count_ = 0;
};

}  // namespace

Task<Status> repair_names(const RepairRequest& request, const RouterOptions& router_options,
                          FsckOptions options) {
  NameRepair repair(request, router_options);
  co_return co_await repair.run_passes(std::move(options));
}

}  // namespace shoal::fsck
