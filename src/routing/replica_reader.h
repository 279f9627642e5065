// Spreads large reads of chunks over all members of a replica set.
//
// The leader answers the read with references to blobs instead of content, which is its linearization point.
// A blob is immutable and its key is never reused, so any member that has the blob returns the same bytes,
// however far it lags. If the chosen member lacks a blob or is silent, the leader repeats the whole read.
#pragma once

#include <map>

#include "routing/router.h"

namespace shoal {

class ReplicaReader {
 public:
  ReplicaReader(Transport& transport, Router& router) : transport_(transport), router_(router) {}

  // Has the result of Router::call_slot for `request`, which is a ReadChunk.
  Task<SetReply> read_chunk(Slot slot, pb::SetRequest request);

 private:
  Task<SetReply> read_by_reference(Slot slot, pb::SetRequest request);
  // Returns a member that is not excluded, or an empty address. Starts the probes that are due.
  Address choose_member(SetId set_id);
  // Fails unless the member returns every range in full. Without ranges, it is a probe.
  Task<Result<std::vector<Bytes>>> fetch_blobs(SetId set_id, Address address, pb::BlobRangeList blobs,
                                               Duration timeout);

  Transport& transport_;
  Router& router_;
  // The members that failed a read. Each is excluded until it answers a probe.
  std::map<Address, MonotonicTime> next_probe_times_;
  TaskScope probes_;
};

}  // namespace shoal
