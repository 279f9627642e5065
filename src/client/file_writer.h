// Writes one file's content through to the sets that hold it. A call is durable when it returns.
// namespace/file_data.h describes the protocol. Calls may run concurrently.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "client/chunk_range.h"
#include "client/session.h"

namespace shoal {

// Fails with kFileTooLarge.
Status check_file_range(std::uint64_t offset, std::uint64_t length);

class FileWriter {
 public:
  FileWriter(Session& session, InodeId inode_id)
      : session_(session), inode_id_(inode_id), inode_update_finished_(session.get_loop()) {}

  // Requests carry this write lease, and fail once it has been fenced. 0 for none.
  void set_lease_id(std::uint64_t lease_id);

  // Both need a non-empty `content` within the size limit. The outcome has the file's attributes, the
  // lease if one was granted, and the offset of an append.
  Task<Result<pb::Outcome>> write(std::uint64_t offset, Bytes content,
                                  pb::LeaseInterest interest = pb::LEASE_INTEREST_NONE);
  // Fails with kBusy if the file's size differs from `expected_size`.
  Task<Result<pb::Outcome>> append(Bytes content, pb::LeaseInterest interest,
                                   std::optional<std::uint64_t> expected_size = {});
  // Requires that no lease is held.
  Task<Status> allocate_range(std::uint64_t offset, std::uint64_t length, AllocationMode mode);

 private:
  using Purpose = pb::ReserveChunks::Purpose;

  // Writes `content` to [offset, end) of the file, or makes that range a hole if `content` is empty.
  struct Modification {
    std::uint64_t offset = 0;
    std::uint64_t end = 0;
    Bytes content;
    bool finishes_append = false;
    pb::LeaseInterest lease_interest = pb::LEASE_INTEREST_NONE;
    bool closes_write = false;
    std::vector<ChunkRange> hole_ranges;  // The parts of a hole in the later chunks that hold data.
  };

  // One WriteInode request that publishes several finished writes to later chunks, all of one data epoch.
  struct InodeUpdate {
    Modification last_write;  // The one with the greatest end.
    pb::StripeState stripes;
    std::optional<Result<pb::Outcome>> outcome;
  };

  pb::SetRequest make_request(pb::LeaseInterest interest = pb::LEASE_INTEREST_NONE) const;
  Task<Status> check_free_space(std::uint64_t length);
  Task<Status> extend_file(std::uint64_t min_size);
  Task<Status> punch_hole(std::uint64_t offset, std::uint64_t length);
  Task<Result<pb::Outcome>> modify(Modification modification);
  Task<Result<pb::Outcome>> write_under_lease(const Modification& modification);
  Task<Result<pb::StripeState>> reserve_under_lease(const Modification& modification);
  // For the holder of the write lease or of an append's epoch.
  Task<Result<pb::Outcome>> write_exclusively(const Modification& modification,
                                              const pb::StripeState& stripes);
  Task<Result<pb::Outcome>> modify_without_lease(Modification modification);
  Task<Result<pb::Outcome>> reserve_chunks(const Modification& modification, Interval chunk_indexes,
                                           Purpose purpose, std::optional<std::uint64_t> previous_epoch = {});
  Task<Result<pb::Outcome>> call_inode(pb::SetRequest request, std::vector<Bytes> payloads = {});
  Task<std::vector<Status>> modify_later_chunks(const Modification& modification,
                                                const pb::StripeState& stripes,
                                                std::span<const ChunkRange> ranges);
  Task<Status> modify_later_chunk(const Modification& modification, const pb::StripeState& stripes,
                                  ChunkRange range);
  // Has the effect of modify_inode, in a request shared with other buffered writes.
  Task<Result<pb::Outcome>> publish_write(const Modification& modification, const pb::StripeState& stripes);
  Task<> send_inode_updates();
  // Writes the part in the first chunk. With `stripes`, also publishes the writes to later chunks.
  Task<Result<pb::Outcome>> modify_inode(const Modification& modification, const pb::StripeState* stripes);

  Session& session_;
  InodeId inode_id_;
  std::uint64_t lease_id_ = 0;
  // From the latest reservation under the lease. Servers refuse it once it is outdated.
  std::optional<pb::StripeState> stripes_;
  // Under the lease: at least the size that the inode has, or gets from a request in flight. A write below it
  // is visible once it reaches its chunk, so its blocks must be in the block map first.
  std::uint64_t size_bound_ = 0;
  std::uint64_t dense_size_ = 0;  // Under the lease: the block map covers the bytes below it.
  // The [begin, end) of the lease's writes to later chunks that are in progress or have failed. A request
  // that may raise the size over one of them adds its blocks to the map.
  std::multiset<std::pair<std::uint64_t, std::uint64_t>> unpublished_ranges_;
  std::deque<std::shared_ptr<InodeUpdate>> queued_inode_updates_;  // Not sent yet.
  Notifier inode_update_finished_;
  TaskScope inode_update_sender_;
};

}  // namespace shoal
