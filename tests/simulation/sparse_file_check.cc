#include "simulation/sparse_file_check.h"

#include "protocol/stripes.h"
#include "simulation/failure.h"

namespace shoal::simulation {

Task<> expect_no_skipped_data(Client& client, const Operation& read) {
  for (std::size_t index = read.content.find_first_not_of('\0'); index != std::string::npos;) {
    const std::uint64_t offset = read.offset + index;
    index = read.content.find_first_not_of('\0', index + kFileBlockSize - offset % kFileBlockSize);
    const Result<std::uint64_t> data_offset =
        co_await client.seek_file(read.inode_id, offset, SeekTarget::kData);
    if (data_offset && *data_offset == offset) continue;
    // An operation that timed out may have taken effect since the read.
    const std::unique_ptr<OpenFile> file = client.open_file(read.inode_id);
    const Bytes content = expect_value(co_await file->read(offset, 1), "read");
    expect_true(content.empty() || content.view().front() == '\0', "SEEK_DATA skips offset {}: {}", offset,
                read.describe());
  }
}

}  // namespace shoal::simulation
