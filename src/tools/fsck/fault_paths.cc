#include "tools/fsck/fault_paths.h"

#include "state/namespace/keys.h"
#include "tools/admin/directory_paths.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {

Task<Status> add_fault_paths(Router& router, std::uint32_t page_size, FsckReport& report) {
  // The directory id and the name of each entry of an inode.
  std::map<InodeId, std::vector<std::pair<InodeId, std::string>>> entries_by_inode;
  for (const Fault& fault : report.faults) {
    if (fault.inode_id != 0) entries_by_inode.try_emplace(fault.inode_id);
  }
  if (entries_by_inode.empty()) co_return {};
  std::vector<InodeId> directory_ids;
  const auto collect_entries = [&](SetId /*set_id*/, const RecordPage& page) -> Task<Status> {
    for (const pb::Record& record : page) {
      pb::Entry entry;
      if (record.key().size() <= 1 + 2 * sizeof(InodeId) || !entry.ParseFromString(record.value()) ||
          !entries_by_inode.contains(entry.inode_id())) {
        continue;
      }
      const EntryKeyParts key = parse_entry_key(record.key());
      entries_by_inode[entry.inode_id()].emplace_back(key.directory_id, key.name);
      directory_ids.push_back(key.directory_id);
    }
    co_return {};
  };
  static constexpr std::array kEntryTables = {Table::kNarrowEntry, Table::kWideEntry};
  SHOAL_CO_TRY(co_await scan_volume(router, page_size, collect_entries, kEntryTables));
  DirectoryPathFinder finder(router);
  const std::map<InodeId, std::string> directory_paths =
      co_await finder.find_paths(std::move(directory_ids), {});
  for (Fault& fault : report.faults) {
    for (const auto& [directory_id, name] : entries_by_inode[fault.inode_id]) {
      if (const auto path = directory_paths.find(directory_id); path != directory_paths.end())
        fault.paths.insert(fmt::format("{}/{}", directory_id == kRootInodeId ? "" : path->second, name));
    }
  }
  co_return {};
}

}  // namespace shoal::fsck
