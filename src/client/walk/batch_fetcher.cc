#include "client/walk/batch_fetcher.h"

#include <ranges>
#include <set>

#include "base/common/safety_rule.h"
#include "client/session.h"
#include "protocol/inode_version.h"

namespace shoal {
namespace {

constexpr Duration kMaxWaitTime = 40ms;

Duration get_term(const SetReply& reply) { return reply.response.outcome().short_lease().term_ms() * 1ms; }

}  // namespace

BatchFetcher::BatchFetcher(Session& session) : session_(session), batch_finished_(session.get_loop()) {}

void BatchFetcher::start_batch(InodeId directory_id, std::vector<DirectoryEntry> entries,
                               const WalkProfile& profile, MonotonicTime request_time) {
  const auto entry_count = static_cast<std::uint32_t>(profile.estimate_batch_cost(request_time));
  pb::ReadBatch read;
  read.set_max_listed_entry_count(profile.lists_directories() ? entry_count : 0);
  read.set_reads_listed_files(profile.reads_files());
  add_batch(directory_id, std::move(entries), std::move(read), request_time);
}

void BatchFetcher::start_directory_batch(InodeId directory_id, std::uint32_t entry_count) {
  pb::ReadBatch read;
  read.set_max_listed_entry_count(entry_count);
  read.set_reads_listed_files(true);
  add_batch(/*directory_id=*/0, {{.inode_id = directory_id, .file_type = S_IFDIR}}, std::move(read),
            session_.get_loop().now());
}

void BatchFetcher::add_batch(InodeId directory_id, std::vector<DirectoryEntry> entries, pb::ReadBatch read,
                             MonotonicTime request_time) {
  pb::SetRequest request;
  request.set_session_id(session_.id);
  request.set_watches_moves(session_.move_listener != nullptr);
  *request.mutable_read_batch() = std::move(read);
  Batch& batch = batches_.emplace_back();
  batch.request_time = request_time;
  batch.task.spawn(fetch_batch(batch, directory_id, std::move(entries), std::move(request)));
  if (removal_task_.empty()) removal_task_.spawn(remove_expired_batches());
}

Task<> BatchFetcher::fetch_batch(Batch& batch, InodeId directory_id, std::vector<DirectoryEntry> entries,
                                 pb::SetRequest request) {
  Router& router = session_.router;
  std::vector<pb::EntryName> names;
  std::set<SetId> set_ids;
  for (const DirectoryEntry& entry : entries) {
    set_ids.insert(router.find_owner(get_slot(entry.inode_id)));
    if (directory_id == 0) continue;
    names.push_back(session_.make_entry_name({directory_id, entry.name}));
    set_ids.insert(router.find_owner(get_entry_slot(names.back())));
  }
  // A set's whole range is a far shorter list than the slots of the batch.
  SlotSet slots;
  for (const auto& [set_id, owned_slots] : session_.layout.get_slot_map().group_by_owner(kAllSlots)) {
    if (set_ids.contains(set_id) && !router.is_unreachable(set_id)) slots.add(owned_slots);
  }
  const auto make_request = [&](const SlotSet& owned_slots) {
    pb::SetRequest owner_request = request;
    pb::ReadBatch& read = *owner_request.mutable_read_batch();
    for (const pb::EntryName& name : names) {
      if (owned_slots.contains(get_entry_slot(name))) *read.add_names() = name;
    }
    for (const DirectoryEntry& entry : entries) {
      if (!owned_slots.contains(get_slot(entry.inode_id))) continue;
      const bool is_listed = S_ISDIR(entry.file_type) && read.max_listed_entry_count() != 0;
      (is_listed ? read.mutable_listed_directory_ids() : read.mutable_inode_ids())->Add(entry.inode_id);
    }
    return owner_request;
  };
  const ShortLeaseCache::RequestStart start = session_.short_leases.start_read(request);
  Result<std::vector<SetReply>> replies = co_await router.call_owners(std::move(slots), make_request);
  if (replies) {
    store_leases(*replies, start);
    for (SetReply& reply : *replies) store_details(batch, reply);
  }
  batch_finished_.notify_all();
}

// A rename changes a file's inode without naming it, so the lease on the inode relies on that on its only
// entry. If two sets have read them, that holds only if the entry already existed when the inode was read.
void BatchFetcher::store_leases(const std::vector<SetReply>& replies, ShortLeaseCache::RequestStart start) {
  absl::flat_hash_map<InodeId, std::pair<const pb::Attributes*, const SetReply*>> files;
  for (const SetReply& reply : replies) {
    for (const pb::Attributes& attributes : reply.response.many_attributes()) {
      if (attributes.has_directory()) {
        session_.short_leases.record_batched_directory(attributes, reply.response.outcome(), start);
      } else {
        files[attributes.inode_id()] = {&attributes, &reply};
      }
    }
  }
  for (const SetReply& reply : replies) {
    for (const pb::BatchEntry& leased : reply.response.batch_entries()) {
      const pb::Entry& entry = leased.entry();
      if (S_ISDIR(entry.file_type()))
        session_.short_leases.record_batched_entry(leased, nullptr, start, get_term(reply));
      const auto file = files.find(entry.inode_id());
      if (file == files.end()) continue;
      const auto [attributes, inode_reply] = file->second;
      if (entry.created_at() > inode_reply->response.outcome().decision().timestamp() &&
          is_enforced(SafetyRule::kOrderBatchedEntryAndInode))
        continue;
      session_.short_leases.record_batched_entry(leased, attributes, start,
                                                 std::min(get_term(reply), get_term(*inode_reply)));
    }
  }
}

void BatchFetcher::store_details(Batch& batch, SetReply& reply) {
  pb::SetResponse& response = reply.response;
  batch.inodes.reserve(batch.inodes.size() + response.inode_details_size());
  for (int index = 0; index < std::min(response.many_attributes_size(), response.inode_details_size());
       ++index) {
    const pb::Attributes& attributes = response.many_attributes(index);
    StoredInode inode{.version = get_inode_version(attributes),
                      .details = std::move(*response.mutable_inode_details(index))};
    std::vector<DirectoryEntry> listing;
    for (const pb::NamedEntry& entry : inode.details.entries())
      listing.push_back({entry.name(), entry.inode_id(), entry.file_type()});
    if (!listing.empty())
      session_.directories.add_listing(attributes.inode_id(), attributes.directory().modified_at(), listing);
    batch.inodes.emplace(attributes.inode_id(), std::move(inode));
  }
}

Task<> BatchFetcher::wait_for_batch(MonotonicTime request_time) {
  const auto is_pending = [request_time](const Batch& batch) {
    return batch.request_time == request_time && !batch.task.empty();
  };
  while (std::ranges::any_of(batches_, is_pending)) {
    const Duration remaining_time = request_time + kMaxWaitTime - session_.get_loop().now();
    if (remaining_time <= 0s) break;
    co_await batch_finished_.wait_for(remaining_time);
  }
}

std::optional<BatchFetcher::PrefetchedInode> BatchFetcher::find_inode(InodeId inode_id) {
  const pb::Attributes* attributes =
      batches_.empty() ? nullptr : session_.short_leases.find_attributes(inode_id);
  if (attributes == nullptr) return std::nullopt;
  for (const Batch& batch : std::views::reverse(batches_)) {
    const auto inode = batch.inodes.find(inode_id);
    if (inode != batch.inodes.end() && inode->second.version == get_inode_version(*attributes))
      return PrefetchedInode{*attributes, inode->second.details};
  }
  return std::nullopt;
}

Task<> BatchFetcher::remove_expired_batches() {
  EventLoop& loop = session_.get_loop();
  for (; !batches_.empty(); batches_.pop_front())
    co_await sleep_for(
        loop, std::max<Duration>(batches_.front().request_time + kMaxShortLeaseTerm - loop.now(), 0s));
}

}  // namespace shoal
