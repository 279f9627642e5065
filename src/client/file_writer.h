// Writes one file's content through to the sets that hold it. A call is durable when it returns.
// namespace/file_data.h describes the protocol. Calls may run concurrently.
#pragma once

#include <optional>

#include "client/session.h"

namespace shoal {

class FileWriter {
 public:
  FileWriter(Session& session, InodeId inode_id) : session_(session), inode_id_(inode_id) {}

  Task<Status> write(std::uint64_t offset, Bytes content);
  Task<Result<std::uint64_t>> append(Bytes content);
  Task<Status> punch_hole(std::uint64_t offset, std::uint64_t length);

 private:
  // Writes `content` to [offset, end) of the file, or makes that range a hole if `content` is empty.
  struct Modification {
    std::uint64_t offset = 0;
    std::uint64_t end = 0;
    Bytes content;
    bool finishes_append = false;
  };

  Task<Status> modify(Modification modification);
  Task<Result<pb::StripeState>> reserve(Interval chunk_indexes);
  Task<Status> modify_chunks(const Modification& modification, const pb::StripeState& stripes);
  Task<Status> modify_later_chunk(const Modification& modification, const pb::StripeState& stripes,
                                  ChunkIndex index);
  // Writes the part in the first chunk. With `stripes`, also publishes the writes to later chunks.
  Task<Status> modify_inode(const Modification& modification, const pb::StripeState* stripes);

  Session& session_;
  InodeId inode_id_;
  // From the latest reservation. Servers refuse it once it is outdated.
  std::optional<pb::StripeState> stripes_;
};

}  // namespace shoal
