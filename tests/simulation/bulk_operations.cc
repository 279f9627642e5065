#include "simulation/bulk_operations.h"

#include "simulation/failure.h"

namespace shoal::simulation {

void run_in_bulk(TestBed& test_bed, std::size_t count,
                 const std::function<Task<Status>(std::size_t)>& operation, std::size_t concurrency) {
  std::vector<Task<Status>> tasks;
  tasks.reserve(count);
  for (std::size_t index = 0; index < count; ++index) tasks.push_back(operation(index));
  EventLoop& loop = test_bed.get_client().get_router().get_loop();
  for (const Status& status :
       test_bed.get_simulation().run_task(await_all(loop, std::move(tasks), concurrency)))
    expect_value(status, "a bulk operation");
}

InodeId create_unrecorded_directory_on_set(TestBed& test_bed, SetId set_id) {
  while (true) {
    const InodeId directory_id = test_bed.create_unrecorded_directory();
    if (get_inode_set(test_bed, directory_id) == set_id) return directory_id;
  }
}

SetId get_inode_set(TestBed& test_bed, InodeId inode_id) {
  return test_bed.get_client().get_router().get_layout().get_slot_map().find_owner(get_slot(inode_id)).set_id;
}

void read_names(TestBed& test_bed, DirectoryStream& stream, std::set<std::string>& names,
                std::size_t max_page_count) {
  for (std::size_t page_count = 0; page_count < max_page_count; ++page_count) {
    const auto page = expect_value(test_bed.get_simulation().run_task(stream.read_page()), "read_page");
    if (page.empty()) return;
    for (const DirectoryEntry& entry : page)
      expect_true(names.insert(entry.name).second, "a listing repeats {}", entry.name);
  }
}

void fail_set(TestBed& test_bed, SetId set_id) {
  const bool is_silent = test_bed.get_simulation().get_random().generate_bool();
  for (Node* node : test_bed.get_cluster().list_members(set_id))
    is_silent ? node->machine.lose_power() : node->machine.crash();
}

}  // namespace shoal::simulation
