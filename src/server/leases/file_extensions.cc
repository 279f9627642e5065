#include "server/leases/file_extensions.h"

#include <algorithm>

#include "protocol/file_lock_rules.h"
#include "protocol/stream_publication.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxRangeCount = 256;

}  // namespace

void FileExtensions::remove_files_if(const std::function<bool(InodeId)>& predicate) {
  std::erase_if(files_, [&](const auto& file) { return predicate(file.first); });
}

void FileExtensions::record_change(const pb::SetRequest& request, const pb::Outcome& outcome) {
  const auto position = files_.find(find_written_inode(request));
  if (position == files_.end() || outcome.is_repeated() || request.has_reserve_chunks()) return;
  File& file = position->second;
  const std::uint64_t size = outcome.attributes().size();
  const bool may_append = request.has_append() || request.write_inode().finishes_append() ||
                          continues_append(request.write_inode());
  if (size > file.size && !may_append) file.ranges += PageRange(file.size, size);
  file.size = request.has_set_attributes() ? size : std::max(file.size, size);
  if (request.has_set_attributes()) file.ranges -= PageRange(size, kMaxFileSize);
  // A queued append can be recorded after a write that follows it in the log.
  if (request.has_append())
    file.ranges -= PageRange(outcome.offset(), outcome.offset() + request.append().length());
  while (file.ranges.iterative_size() > kMaxRangeCount) file.ranges.erase(file.ranges.begin());
}

bool FileExtensions::is_range_skipped(const pb::Append& append) const {
  const auto file = files_.find(append.inode_id());
  return append.has_expected_size() && file != files_.end() &&
         contains(file->second.ranges,
                  PageRange(append.expected_size(), append.expected_size() + append.length()));
}

}  // namespace shoal
