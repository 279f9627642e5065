#include <gmock/gmock.h>

#include "fake_volume.h"
#include "state/projects/project_records.h"

namespace shoal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A project with one file of one block.
class ProjectCheckTest : public testing::Test {
 protected:
  ProjectCheckTest() {
    add_to_project(project_id);
    add_to_project(file_id);
    records[make_project_key(project_id)] = "";
  }

  void add_to_project(InodeId inode_id) {
    volume.edit_attributes(inode_id,
                           [&](pb::Attributes& attributes) { attributes.set_project_id(project_id); });
    for (auto& [key, value] : records) {
      pb::Entry entry;
      const bool is_entry = get_table(key) == Table::kNarrowEntry || get_table(key) == Table::kWideEntry;
      if (!is_entry || !entry.ParseFromString(value) || entry.inode_id() != inode_id) continue;
      entry.set_project_id(project_id);
      value = entry.SerializeAsString();
    }
    pb::ProjectUsage row;
    row.ParseFromString(records[get_usage_key(inode_id)]);
    add_usage(row, get_charged_usage(volume.get_inode(inode_id).attributes()));
    records[get_usage_key(inode_id)] = row.SerializeAsString();
  }

  std::string get_usage_key(InodeId inode_id) {
    return make_usage_key(volume.get_inode(inode_id).attributes());
  }

  std::vector<std::string_view> find_faults() {
    const FsckReport report = volume.run_fsck();
    std::vector<std::string_view> names;
    names.reserve(report.faults.size());
    for (const Fault& fault : report.faults) names.push_back(get_fault_name(fault.kind));
    return names;
  }

  FakeVolume volume;
  std::map<std::string, std::string>& records = volume.get_records();
  InodeId project_id = volume.add_directory(kRootInodeId, "project", pb::SPREAD_NARROW);
  InodeId file_id = volume.add_file(project_id, "file");
};

TEST_F(ProjectCheckTest, ConsistentProjectIsClean) { EXPECT_THAT(find_faults(), IsEmpty()); }

TEST_F(ProjectCheckTest, FindsMissingRow) {
  records.erase(get_usage_key(file_id));
  EXPECT_THAT(find_faults(), ElementsAre("project_usage"));
}

TEST_F(ProjectCheckTest, FindsRowOfAnotherOwner) {
  volume.edit_attributes(file_id, [](pb::Attributes& attributes) { attributes.set_uid(7); });
  EXPECT_THAT(find_faults(), ElementsAre("project_usage", "project_usage"));
}

TEST_F(ProjectCheckTest, FindsWrongByteCount) {
  volume.edit_attributes(file_id, [](pb::Attributes& attributes) { attributes.set_size(5000); });
  EXPECT_THAT(find_faults(), ElementsAre("project_usage"));
}

TEST_F(ProjectCheckTest, FindsRootWithoutRecord) {
  records.erase(make_project_key(project_id));
  EXPECT_THAT(find_faults(), ElementsAre("project_usage"));
}

TEST_F(ProjectCheckTest, FindsEntryOfAnotherProject) {
  volume.remove_entry(project_id, "file");
  volume.add_entry(project_id, "file", file_id);
  EXPECT_THAT(find_faults(), ElementsAre("project_id"));
}

TEST_F(ProjectCheckTest, FindsChunkOfAnotherProject) {
  volume.add_chunk(file_id, 1);
  EXPECT_THAT(find_faults(), testing::Contains("project_id"));
}

TEST_F(ProjectCheckTest, ChangingFileIsNoFault) {
  const auto grow_file = [&] {
    pb::ProjectUsage row;
    row.ParseFromString(records[get_usage_key(file_id)]);
    volume.edit_attributes(file_id, [&](pb::Attributes& attributes) {
      add_usage(row, get_charged_usage(attributes), -1);
      attributes.mutable_block_map()->set_prefix_block_count(attributes.block_map().prefix_block_count() + 1);
      add_usage(row, get_charged_usage(attributes));
    });
    records[get_usage_key(file_id)] = row.SerializeAsString();
  };
  volume.set_load(grow_file);
  EXPECT_THAT(find_faults(), IsEmpty());
}

}  // namespace
}  // namespace shoal
