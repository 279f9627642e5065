#include "client/snapshots/snapshot_reader.h"

#include <deque>

#include "base/common/bulk_memory.h"
#include "base/runtime/async.h"
#include "client/attribute_conversion.h"
#include "client/data/chunk_range.h"
#include "client/names/directory_scan.h"
#include "routing/chunk_content.h"

namespace shoal {
namespace {

constexpr Duration kEpochPollPeriod = 100ms;
constexpr std::size_t kMaxConcurrentPageCount = 8;
// Reading this many empty chunks costs about as much as searching all slots for a file's chunks.
constexpr std::uint64_t kMaxEmptyChunkCount = 4096;

SnapshotInode import_inode(pb::Inode& record) {
  // A snapshot has no unsaved stores of a mapping, so its holes are known.
  record.mutable_attributes()->clear_has_writable_pages();
  SnapshotInode inode{.attributes = to_attributes(record.attributes()),
                      .symlink_target = record.symlink_target(),
                      .stripes = std::move(*record.mutable_attributes()->mutable_stripes()),
                      .is_suspect = record.attributes().is_suspect(),
                      .change_epoch = record.snapshot_epoch()};
  if (record.attributes().has_open_tail())
    inode.open_tail = std::make_shared<pb::OpenTail>(record.attributes().open_tail());
  // An inode that has changed since can lack the late resolution of a transaction.
  inode.attributes.parent_id = 0;
  inode.attributes.subdirectory_count.reset();
  for (const pb::ExtendedAttribute& attribute : record.extended_attributes())
    inode.extended_attributes.emplace_back(attribute.name(), attribute.value());
  return inode;
}

// Returns the chunks of `file` that may hold data.
IntervalSet get_possible_chunks(const SnapshotInode& file) {
  pb::Attributes attributes;
  attributes.set_size(file.attributes.size);
  *attributes.mutable_stripes()->mutable_reserved_bounds() = file.stripes.reserved_bounds();
  return shoal::get_possible_chunks(attributes);
}

class SnapshotListing final : public DirectoryStream {
 public:
  SnapshotListing(Router& router, const SlotSet& slots, const pb::SetRequest& request) : router_(router) {
    for (auto& [set_id, owned_slots] : router.get_layout().get_slot_map().group_by_owner(slots))
      shares_.push_back({std::move(owned_slots), request});
  }

  Task<Result<std::vector<DirectoryEntry>>> read_page() override {
    std::vector<DirectoryEntry> entries;
    while (entries.empty() && !shares_.empty()) {
      std::vector<Task<Result<std::vector<SetReply>>>> calls;
      for (std::size_t index = 0; index < std::min(shares_.size(), kMaxConcurrentPageCount); ++index)
        calls.push_back(router_.call_owners(shares_[index].slots, shares_[index].request));
      const auto results = co_await await_all(router_.get_loop(), std::move(calls));
      // After an error, the next call repeats the same requests.
      for (const Result<std::vector<SetReply>>& replies : results) {
        SHOAL_CO_TRY(replies);
        for (const SetReply& reply : *replies)
          SHOAL_CO_TRY(append_entries(reply.response.listing_page(), entries));
      }
      for (const Result<std::vector<SetReply>>& replies : results) advance_first_share(*replies);
    }
    co_return entries;
  }

 private:
  struct Share {
    SlotSet slots;
    pb::SetRequest request;
  };

  // There are several replies if some of the slots have moved.
  void advance_first_share(const std::vector<SetReply>& replies) {
    for (const SetReply& reply : replies) {
      const pb::ListingPage& page = reply.response.listing_page();
      if (!page.has_next_cursor()) continue;
      Share& next = shares_.emplace_back(Share{SlotSet(page.remaining_slots()), shares_.front().request});
      next.request.mutable_read_snapshot()->mutable_listing()->set_start_hash(page.next_cursor().hash());
      next.request.mutable_read_snapshot()->mutable_listing()->set_start_name(page.next_cursor().name());
    }
    shares_.pop_front();
  }

  Router& router_;
  std::deque<Share> shares_;
};

}  // namespace

pb::SetRequest SnapshotReader::make_request() const {
  pb::SetRequest request;
  request.mutable_read_snapshot()->set_project_id(id_.project_id);
  request.mutable_read_snapshot()->set_epoch(id_.epoch);
  return request;
}

Task<Status> SnapshotReader::wait_until_readable(SlotSet slots) const {
  const MonotonicTime deadline =
      router_.get_loop().now() + kSnapshotEpochLength + router_.get_request_timeout();
  // Other sets accept the home's word that the epoch has ended.
  while (true) {
    const Status status = (co_await check_slot(get_slot(id_.project_id))).get_status();
    if (status) break;
    if (status.code() != ErrorCode::kWouldBlock || router_.get_loop().now() >= deadline) co_return status;
    co_await sleep_for(router_.get_loop(), kEpochPollPeriod);
  }
  co_return to_status(co_await router_.call_owners(std::move(slots), make_request()));
}

Task<SetReply> SnapshotReader::check_slot(Slot slot) const { return router_.call_slot(slot, make_request()); }

Task<Result<SnapshotInode>> SnapshotReader::get_inode(InodeId inode_id) const {
  pb::SetRequest request = make_request();
  request.mutable_read_snapshot()->set_inode_id(inode_id);
  SetReply reply = co_await router_.call_slot(get_slot(inode_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  co_return import_inode(*reply.response.mutable_inode());
}

Task<Result<SnapshotInode>> SnapshotReader::look_up(const Attributes& directory, std::string name) const {
  if (!S_ISDIR(directory.mode)) co_return ErrorCode::kNotDirectory;
  SHOAL_CO_TRY(validate_name(name));
  const Slot slot = get_slot(directory.is_wide ? hash_name(directory.inode_id, name) : directory.inode_id);
  pb::SetRequest request = make_request();
  pb::ReadSnapshot::Lookup& lookup = *request.mutable_read_snapshot()->mutable_lookup();
  lookup.set_directory_id(directory.inode_id);
  lookup.set_name(std::move(name));
  lookup.set_is_wide(directory.is_wide);
  SetReply reply = co_await router_.call_slot(slot, std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  if (reply.response.has_inode()) co_return import_inode(*reply.response.mutable_inode());
  co_return co_await get_inode(reply.response.outcome().entry().inode_id());
}

std::unique_ptr<DirectoryStream> SnapshotReader::open_directory(const Attributes& directory) const {
  pb::SetRequest request = make_request();
  request.mutable_read_snapshot()->mutable_listing()->set_directory_id(directory.inode_id);
  request.mutable_read_snapshot()->mutable_listing()->set_is_wide(directory.is_wide);
  const Slot home_slot = get_slot(directory.inode_id);
  return std::make_unique<SnapshotListing>(
      router_, directory.is_wide ? kAllSlots : SlotSet({home_slot, home_slot + 1}), request);
}

Task<Result<InodeSelection>> SnapshotReader::select_inodes(std::vector<InodeId> inode_ids,
                                                           const pb::InodeFilter& filter,
                                                           std::optional<SnapshotEpoch> base_epoch) const {
  pb::SetRequest request = make_request();
  *request.mutable_read_snapshot()->mutable_batch()->mutable_filter() = filter;
  if (base_epoch) request.mutable_read_snapshot()->mutable_batch()->set_base_epoch(*base_epoch);
  InodeSelection selection{.undecided_ids = std::move(inode_ids)};
  while (!selection.undecided_ids.empty()) SHOAL_CO_TRY(co_await decide_inodes(router_, request, selection));
  co_return std::move(selection);
}

Task<Result<IntervalSet>> SnapshotReader::list_data_chunks(const SnapshotInode& file) const {
  const IntervalSet possible_chunks = get_possible_chunks(file);
  const std::uint64_t min_chunk_count = (file.attributes.size - file.attributes.hole_size) / kChunkSize;
  if (possible_chunks.count_values() <= min_chunk_count + kMaxEmptyChunkCount) co_return possible_chunks;
  pb::SetRequest request = make_request();
  request.mutable_read_snapshot()->set_chunk_list_inode_id(file.attributes.inode_id);
  std::vector<ChunkIndex> indexes(1, 0);
  for (SlotSet slots = kAllSlots; !slots.empty();) {
    SHOAL_CO_ASSIGN(const std::vector<SetReply> replies, co_await router_.call_owners(slots, request));
    slots = SlotSet();
    for (const SetReply& reply : replies) {
      const pb::ChunkIndexPage& page = reply.response.chunk_index_page();
      indexes.insert(indexes.end(), page.chunk_indexes().begin(), page.chunk_indexes().end());
      slots.add(SlotSet(page.remaining_slots()));
    }
  }
  std::ranges::sort(indexes);
  IntervalSet chunks;
  for (const ChunkIndex index : indexes) chunks.add(index);
  co_return chunks.intersect(possible_chunks);
}

Task<Status> SnapshotReader::check_complete(const SnapshotInode& file) const {
  const std::shared_ptr<pb::OpenTail> tail = file.open_tail;
  if (!tail || tail->session_id() == 0) co_return {};
  const InodeId inode_id = file.attributes.inode_id;
  if (!tail->is_abandoned()) {
    pb::SetRequest request;
    request.set_get_attributes(inode_id);
    const SetReply reply = co_await router_.call_slot(get_slot(inode_id), std::move(request));
    if (reply.get_code() != ErrorCode::kNotFound) SHOAL_CO_TRY(reply.get_status());
    const pb::OpenTail& current = reply.response.outcome().attributes().open_tail();
    if (current.session_id() != tail->session_id() || current.sequence() != tail->sequence() ||
        current.end() != tail->end() || !current.is_abandoned()) {
      tail->Clear();
      co_return {};
    }
    tail->set_is_abandoned(true);
  }
  co_return make_error(ErrorCode::kIo, "inode {} was incomplete: its writer had not saved all writes",
                       inode_id);
}

Task<Result<SnapshotChunk>> SnapshotReader::read_chunk(const SnapshotInode& file, ChunkRange range) const {
  const InodeId inode_id = file.attributes.inode_id;
  if (file.is_suspect)
    co_return make_error(ErrorCode::kIo, "inode {} may have lost data in a revival", inode_id);
  SHOAL_CO_TRY(co_await check_complete(file));
  SetReply reply;
  if (get_possible_chunks(file).contains(range.index)) {
    pb::SetRequest request = make_request();
    pb::ReadSnapshot::ChunkRead& read = *request.mutable_read_snapshot()->mutable_chunk();
    read.set_inode_id(inode_id);
    read.set_chunk_index(range.index);
    read.set_offset(range.bytes.begin);
    read.set_length(range.get_length());
    reply = co_await router_.call_slot(get_chunk_slot(inode_id, range.index), std::move(request));
    SHOAL_CO_TRY(reply.get_status());
  }
  const std::uint32_t visible_length =
      range.index == 0 ? kChunkSize
                       : get_visible_length(file.stripes, range.index, reply.response.chunk_epoch());
  SnapshotChunk chunk{.content = assemble_chunk_content(reply, range.bytes, visible_length)};
  const auto& offsets = reply.response.payload_offsets();
  for (int index = 0; index < std::min<std::ptrdiff_t>(offsets.size(), std::ssize(reply.payloads)); ++index) {
    const auto end = static_cast<std::uint32_t>(offsets[index] + reply.payloads[index].size());
    chunk.data_ranges.add({offsets[index], std::min(end, visible_length)});
  }
  co_return chunk;
}

Task<Result<Bytes>> SnapshotReader::read_content(const SnapshotInode& file, std::uint64_t offset,
                                                 std::uint64_t length) const {
  if (length == 0 || offset >= file.attributes.size) co_return Bytes();
  const std::uint64_t end = offset + std::min(length, file.attributes.size - offset);
  std::vector<Task<Result<SnapshotChunk>>> reads;
  const Interval indexes = get_chunk_indexes(offset, end);
  for (ChunkIndex index = indexes.begin; index < indexes.end; ++index)
    reads.push_back(read_chunk(file, get_chunk_range(index, offset, end)));
  std::vector<Bytes> pieces;
  for (Result<SnapshotChunk>& chunk :
       co_await await_all(router_.get_loop(), std::move(reads), kMaxConcurrentChunkCount)) {
    SHOAL_CO_TRY(chunk);
    pieces.push_back(std::move(chunk->content));
  }
  co_return concatenate(pieces);
}

}  // namespace shoal
