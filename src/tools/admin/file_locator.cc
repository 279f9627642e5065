#include "tools/admin/file_locator.h"

#include <filesystem>

#include "base/common/escape.h"

namespace shoal {
namespace {

Task<Result<pb::Attributes>> fetch_attributes(Router& router, InodeId inode_id) {
  pb::SetRequest request;
  request.set_get_attributes(inode_id);
  const SetReply reply = co_await router.call_slot(get_slot(inode_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  co_return reply.response.outcome().attributes();
}

Task<Result<FileLocation>> locate_child(Router& router, pb::Attributes directory, std::string name) {
  if (!directory.has_directory()) co_return ErrorCode::kNotDirectory;
  SHOAL_CO_TRY(validate_name(name));
  pb::SetRequest request;
  pb::EntryName& entry_name = *request.mutable_lookup();
  entry_name.set_directory_id(directory.inode_id());
  entry_name.set_name(std::move(name));
  entry_name.set_wide(directory.directory().spread() == pb::SPREAD_WIDE);
  SetReply reply = co_await router.call_slot(get_entry_slot(entry_name), request);
  if (reply.get_code() == ErrorCode::kDirectoryIsWide) {
    entry_name.set_wide(true);
    reply = co_await router.call_slot(get_entry_slot(entry_name), request);
  }
  SHOAL_CO_TRY(reply.get_status());
  FileLocation location{.entry_slot = get_entry_slot(entry_name)};
  SHOAL_CO_ASSIGN(location.attributes,
                  co_await fetch_attributes(router, reply.response.outcome().entry().inode_id()));
  co_return location;
}

std::map<SetId, std::uint64_t> count_chunks(const pb::Attributes& attributes, const SlotMap& slot_map) {
  const auto end_index = static_cast<ChunkIndex>((attributes.size() + kChunkSize - 1) / kChunkSize);
  const IntervalSet indexes =
      IntervalSet(attributes.stripes().reserved_bounds()).intersect(IntervalSet(Interval{1, end_index}));
  std::map<SetId, std::uint64_t> counts;
  for (const Interval& interval : indexes.get_intervals()) {
    for (ChunkIndex index = interval.begin; index < interval.end; ++index) {
      ++counts[slot_map.find_owner(get_chunk_slot(attributes.inode_id(), index)).set_id];
    }
  }
  return counts;
}

}  // namespace

Task<Result<FileLocation>> locate_file(Router& router, std::string path) {
  FileLocation location;
  SHOAL_CO_ASSIGN(location.attributes, co_await fetch_attributes(router, kRootInodeId));
  const std::filesystem::path relative_path =
      (std::filesystem::path("/") / path).lexically_normal().relative_path();
  for (const std::filesystem::path& component : relative_path) {
    if (component.empty()) continue;
    Result<FileLocation> child = co_await locate_child(router, location.attributes, component.string());
    if (!child) {
      co_return make_error(child.code(), "cannot resolve \"{}\" in {}: {}", escape_name(component.string()),
                           escape_name(path), child.error().to_string());
    }
    location = *std::move(child);
  }
  location.chunk_counts = count_chunks(location.attributes, router.get_layout().get_slot_map());
  co_return location;
}

}  // namespace shoal
