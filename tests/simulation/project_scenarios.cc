// The boundaries, the usage and the quotas of projects.
#include <fmt/ranges.h>

#include "protocol/projects.h"
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/fault_injector.h"
#include "simulation/operation_executor.h"
#include "simulation/scenario.h"
#include "tools/admin/project_survey.h"

namespace shoal::simulation {
namespace {

const NewFile kDirectory{.mode = S_IFDIR | 0755};
constexpr std::int64_t kBlockSize = kFileBlockSize;

// By project, uid and gid: the bytes and the files.
using UsageMap =
    std::map<std::tuple<ProjectId, std::uint32_t, std::uint32_t>, std::pair<std::int64_t, std::int64_t>>;

class ProjectTestBed {
 public:
  ProjectTestBed(Simulation& scenario_simulation, const ClusterOptions& options,
                 const WorkloadOptions& workload = kNoWorkers)
      : simulation(scenario_simulation),
        test_bed(simulation, options, workload),
        parent_id(test_bed.create_unrecorded_directory()) {
    connect_administrator();
  }

  void connect_administrator() {
    Machine& machine = simulation.add_machine(fmt::format("project-administrator{}", ++connection_count_),
                                              Role::kAdministrator);
    client = &test_bed.get_cluster().start_client(machine);
    expect_success(client->connect(1min), "connect");
    simulator::Process& process = machine.get_process();
    auto& layout = process.emplace<VolumeLayout>(client->get_router().get_layout());
    router_ = &process.emplace<Router>(process.get_transport(), layout, RouterOptions());
  }

  template <typename T>
  T expect_success(Task<Result<T>> task, std::string_view action) {
    return expect_value(simulation.run_task(std::move(task)), action);
  }

  InodeId create_inode(Location location, const NewFile& file = {}) {
    return expect_success(client->create(std::move(location), file), "create").inode_id;
  }

  ProjectId create_project(const pb::Project& project = {}) {
    NewFile directory = kDirectory;
    directory.project = project;
    const Location location{parent_id, fmt::format("project{}", roots_.size())};
    const ProjectId project_id = create_inode(location, directory);
    roots_.emplace(project_id, location);
    return project_id;
  }

  // Returns a new subdirectory of `directory_id` on each set.
  std::map<SetId, InodeId> create_directory_per_set(InodeId directory_id) {
    std::map<SetId, InodeId> directory_ids;
    while (directory_ids.size() < test_bed.get_cluster().get_options().set_count) {
      const InodeId inode_id =
          create_inode({directory_id, fmt::format("directory{}", ++name_count_)}, kDirectory);
      directory_ids.emplace(test_bed.find_owner(get_slot(inode_id)), inode_id);
    }
    return directory_ids;
  }

  UsageMap fetch_usage() {
    pb::GetProjectUsage query;
    query.set_is_by_owner(true);
    const ProjectSurvey survey = simulation.run_task(survey_projects(*router_, query));
    expect_true(survey.is_complete && survey.projects.size() == roots_.size(),
                "the survey lists {} of {} projects", survey.projects.size(), roots_.size());
    UsageMap usage;
    for (const pb::ProjectUsageRow& row : survey.rows) {
      auto& [bytes, files] = usage[{row.project_id(), row.uid(), row.gid()}];
      bytes += row.usage().bytes();
      files += row.usage().files();
    }
    return usage;
  }

  // Requires that no write is in progress. Compares the sets' and the homes' usage with a walk of the
  // projects.
  void verify_usage() {
    simulation.run_for(2 * kOrphanGracePeriod + 1min);
    UsageMap expected;
    for (const auto& [project_id, location] : roots_) {
      std::set<InodeId> visited_ids;
      add_tree_usage(project_id, project_id, visited_ids, expected);
    }
    const UsageMap actual = fetch_usage();
    expect_true(actual == expected, "the sets count {}, and the trees have {}", actual, expected);
    for (const auto& [project_id, location] : roots_) {
      const pb::ProjectUsage usage = expect_success(client->get_project(project_id), "get_project").usage();
      std::pair remainder(usage.bytes(), usage.files());
      for (const auto& [key, amounts] : expected) {
        if (std::get<0>(key) != project_id) continue;
        remainder = {remainder.first - amounts.first, remainder.second - amounts.second};
      }
      expect_true(remainder.first == 0 && remainder.second == 0, "the home's usage is wrong by {}",
                  remainder);
    }
    test_bed.get_cluster().expect_clean_fsck();
  }

  // Removes the projects, and checks that no usage remains.
  void finish_scenario() {
    verify_usage();
    for (const auto& [project_id, location] : std::exchange(roots_, {})) {
      remove_entries(project_id);
      expect_success(client->remove_project(location, project_id), "remove_project");
    }
    verify_usage();
    test_bed.verify_convergence();
  }

  Simulation& simulation;
  TestBed test_bed;
  InodeId parent_id;
  Client* client = nullptr;

 private:
  void add_tree_usage(ProjectId project_id, InodeId inode_id, std::set<InodeId>& visited_ids,
                      UsageMap& usage) {
    if (!visited_ids.insert(inode_id).second) return;
    const Attributes inode = expect_success(client->get_attributes(inode_id), "get_attributes");
    expect_true(inode.project_id == project_id, "inode {} of project {} is in project {}", inode_id,
                inode.project_id, project_id);
    auto& [bytes, files] = usage[{project_id, inode.uid, inode.gid}];
    ++files;
    if (S_ISREG(inode.mode)) bytes += count_data_bytes(inode_id);
    if (!S_ISDIR(inode.mode)) return;
    for (const auto& [name, child_id] : expect_success(list_directory(*client, inode_id), "listing"))
      add_tree_usage(project_id, child_id, visited_ids, usage);
  }

  std::int64_t count_data_bytes(InodeId inode_id) {
    pb::SetRequest request;
    request.mutable_list_data_ranges()->set_inode_id(inode_id);
    request.mutable_list_data_ranges()->set_limit(1000);
    const SetReply reply = simulation.run_task(router_->call_slot(get_slot(inode_id), request));
    expect_value(reply.get_status(), "list_data_ranges");
    std::uint64_t block_count = 0;
    for (const pb::ByteRange& range : reply.response.data_ranges())
      block_count += count_file_blocks(range.end() - range.begin());
    return static_cast<std::int64_t>(block_count) * kBlockSize;
  }

  void remove_entries(InodeId directory_id) {
    for (const auto& [name, inode_id] : expect_success(list_directory(*client, directory_id), "listing")) {
      if (simulation.run_task(client->unlink({directory_id, name}))) continue;
      remove_entries(inode_id);
      expect_success(client->remove_directory({directory_id, name}), "remove_directory");
    }
  }

  Router* router_ = nullptr;
  std::map<ProjectId, Location> roots_;
  int connection_count_ = 0;
  int name_count_ = 0;
};

void run_project_boundary(Simulation& simulation) {
  const std::uint32_t threshold = simulation.get_seed() % 2 == 0 ? 0 : kNeverWideningThreshold;
  ProjectTestBed bed(simulation, generate_cluster_options(simulation, 3, threshold));
  const ProjectId first_id = bed.create_project();
  const ProjectId second_id = bed.create_project();
  Client& client = bed.test_bed.get_client();
  const auto expect_error = [&](auto task, ErrorCode code, std::string_view action) {
    expect_code(simulation.run_task(std::move(task)), code, action);
  };
  for (const auto& [source_set_id, source_id] : bed.create_directory_per_set(first_id)) {
    const Location file{source_id, "file"};
    const InodeId file_id = bed.create_inode(file);
    // This client does not know the project, so it first prepares an inode outside it.
    bed.expect_success(client.create({source_id, "directory"}, kDirectory), "mkdir");
    for (const InodeId other_id : {second_id, bed.parent_id}) {
      for (const auto& [set_id, destination_id] : bed.create_directory_per_set(other_id)) {
        const Location destination{destination_id, "name"};
        Client& new_client = bed.test_bed.connect_client(fmt::format("client-{:x}", destination_id)).client;
        new_client.add_hint(source_id, {"file", file_id, S_IFREG});
        expect_error(new_client.rename(file, destination), ErrorCode::kCrossProject,
                     "a rename with a hint across projects");
        expect_error(client.rename(file, destination), ErrorCode::kCrossProject, "a rename across projects");
        expect_error(client.rename({source_id, "directory"}, destination), ErrorCode::kCrossProject,
                     "a move across projects");
        expect_error(client.link(file_id, destination), ErrorCode::kCrossProject, "a link across projects");
        bed.create_inode(destination);
        expect_error(client.rename(destination, file), ErrorCode::kCrossProject,
                     "a replacement across projects");
      }
    }
    bed.expect_success(client.link(file_id, {first_id, fmt::format("link{}", source_set_id)}), "link");
    bed.expect_success(client.rename(file, {first_id, fmt::format("file{}", source_set_id)}), "rename");
  }
  const Location root{bed.parent_id, "project0"};
  const Location renamed_root{bed.create_inode({bed.parent_id, "other"}, kDirectory), "renamed"};
  bed.expect_success(client.rename(root, renamed_root), "renaming a project");
  bed.expect_success(client.rename(renamed_root, root), "renaming a project");
  expect_error(client.rename(root, {second_id, "nested"}), ErrorCode::kCrossProject,
               "nesting across projects");
  const ProjectId empty_id = bed.create_project();
  const Location empty_root{bed.parent_id, "project2"};
  expect_error(client.remove_directory(empty_root), ErrorCode::kBusy, "rmdir of a project");
  expect_error(client.rename({bed.parent_id, "other"}, empty_root), ErrorCode::kBusy, "replacing a project");
  NewFile new_project = kDirectory;
  new_project.project.emplace();
  expect_error(bed.client->create({first_id, "nested"}, new_project), ErrorCode::kCrossProject,
               "a creation across projects");
  expect_error(bed.client->remove_project(root, first_id), ErrorCode::kNotEmpty,
               "removing a project with files");
  pb::SetProject changes;
  changes.set_project_id(empty_id);
  expect_error(client.set_project(changes), ErrorCode::kAccessDenied, "a client's change of a project");
  expect_error(client.remove_project(empty_root, empty_id), ErrorCode::kAccessDenied, "a client's removal");
  expect_error(client.create({bed.parent_id, "new"}, new_project), ErrorCode::kAccessDenied,
               "a client's project");
  bed.finish_scenario();
}

// Any result is permitted: the names collide, and the directories belong to different projects.
Task<Status> run_random_change(Client& client, simulator::Random& random,
                               std::vector<InodeId>& directory_ids) {
  const auto choose_location = [&] {
    return Location{directory_ids[random.generate_below(directory_ids.size())],
                    fmt::format("name{}", random.generate_below(6))};
  };
  const auto generate_offset = [&] {
    const std::uint64_t chunk_start = random.generate_below(3) * kChunkSize;
    return chunk_start + random.choose_value<std::uint64_t>({0, 5000, kChunkSize - 9});
  };
  const Location location = choose_location();
  const Bytes content(std::string(random.generate_between(1, 9000), 'x'));
  const auto owner_id = static_cast<std::uint32_t>(random.generate_below(3));
  const Result<Attributes> inode = co_await client.lookup(location);
  if (!inode) {
    const NewFile file =
        random.generate_bool(0.15) ? kDirectory : NewFile{.uid = owner_id, .content = content};
    SHOAL_CO_ASSIGN(const Attributes created, co_await client.create(location, file));
    if (S_ISDIR(created.mode)) directory_ids.push_back(created.inode_id);
    co_return {};
  }
  const std::unique_ptr<OpenFile> file = client.open_file(inode->inode_id);
  switch (random.generate_below(8)) {
    case 0:
      co_return co_await client.unlink(location);
    case 1:
      co_return co_await client.rename(location, choose_location());
    case 2:
      co_return to_status(co_await client.link(inode->inode_id, choose_location()));
    case 3:
      co_return to_status(co_await client.set_attributes(inode->inode_id, {.gid = owner_id}));
    case 4:
      co_return to_status(co_await client.set_attributes(inode->inode_id, {.size = generate_offset()}));
    case 5:
      co_return co_await file->punch_hole(generate_offset(), 10000);
    case 6:
      co_return to_status(co_await file->append(content));
    default:
      co_return co_await file->write(generate_offset(), content);
  }
}

void run_usage_under_faults(Simulation& simulation) {
  simulator::Random& random = simulation.get_random();
  // Some faults need a client of the workload.
  ProjectTestBed bed(simulation, ClusterOptions::generate(random),
                     {.namespace_client_count = 1, .publish_client_count = 0});
  pb::Project limited;
  limited.set_max_bytes(random.generate_between(10, 200) * kBlockSize);
  std::vector<InodeId> directory_ids{bed.create_project(), bed.create_project(limited), bed.create_project()};
  FaultInjector injector(bed.test_bed, FaultPlan::generate(random));
  bool is_stopping = false;
  int running_count = 0;
  const auto run_worker = [&](Client& client) -> Task<Status> {
    while (!is_stopping) {
      static_cast<void>(co_await run_random_change(client, random, directory_ids));
      co_await sleep_for(client.get_router().get_loop(), random.generate_duration(1ms, 100ms));
    }
    --running_count;
    co_return {};
  };
  for (; running_count < 3; ++running_count) {
    const ClientConnection connection = bed.test_bed.connect_client(fmt::format("changer{}", running_count));
    connection.machine.get_process().spawn(run_worker(connection.client));
  }
  simulation.run_for(2s);
  bed.expect_success(bed.test_bed.get_cluster().add_servers(1, 0), "adding a set");
  for (std::uint64_t round_count = random.generate_between(4, 16); round_count > 0; --round_count) {
    injector.inject_random_fault();
    simulation.run_for(random.generate_duration(0ms, random.choose_value({20ms, 500ms, 3000ms})));
  }
  injector.end_all_faults();
  is_stopping = true;
  expect_true(simulation.run_until([&] { return running_count == 0; }, 10min), "a worker did not return");
  bed.test_bed.get_cluster().wait_until_healthy();
  bed.connect_administrator();
  bed.finish_scenario();
}

// Writers that each add a file of one block every kPeriod, until the quota refuses one.
class PacedWriters {
 public:
  static constexpr Duration kPeriod = 50ms;

  PacedWriters(ProjectTestBed& bed, const std::map<SetId, InodeId>& directory_ids) : bed_(bed) {
    for (const auto& [set_id, directory_id] : directory_ids) {
      const ClientConnection connection = bed.test_bed.connect_client(fmt::format("writer{}", set_id));
      ++writer_count_;
      connection.machine.get_process().spawn(write_files(connection.client, directory_id));
    }
  }

  void wait_for_refusals() {
    expect_true(bed_.simulation.run_until([this] { return refused_count_ == writer_count_; }, 5min),
                "a writer was not refused");
  }

  // The excess may be what the writers add in `duration`.
  void expect_bounded_overshoot(std::int64_t limit, Duration duration) const {
    expect_true(file_count_ <= limit + writer_count_ * (duration / kPeriod),
                "the project exceeds its quota: file_count={} limit={}", file_count_, limit);
  }

  [[nodiscard]] std::int64_t get_file_count() const { return file_count_; }

 private:
  Task<Status> write_files(Client& client, InodeId directory_id) {
    const NewFile file{.content = Bytes(std::string("content"))};
    for (int index = 0;; ++index) {
      const Result<Attributes> created = co_await client.create({directory_id, fmt::to_string(index)}, file);
      if (created.code() == ErrorCode::kQuotaExceeded) break;
      expect_value(created, "create");
      ++file_count_;
      co_await sleep_for(client.get_router().get_loop(), kPeriod);
    }
    ++refused_count_;
    co_return {};
  }

  ProjectTestBed& bed_;
  std::int64_t writer_count_ = 0;
  std::int64_t refused_count_ = 0;
  std::int64_t file_count_ = 0;
};

// A set is added, and in odd seeds a leader fails, shortly before the project is full.
void run_quota_overshoot(Simulation& simulation) {
  constexpr std::int64_t kLimit = 500;
  simulator::Random& random = simulation.get_random();
  ProjectTestBed bed(simulation, generate_cluster_options(simulation, 3, random.choose_value({0U, 64U})));
  Cluster& cluster = bed.test_bed.get_cluster();
  pb::Project project;
  project.set_max_bytes(kLimit * kBlockSize);
  const ProjectId project_id = bed.create_project(project);
  PacedWriters writers(bed, bed.create_directory_per_set(project_id));
  const auto wait_for_files = [&](std::int64_t count) {
    simulation.run_until([&] { return writers.get_file_count() >= count; }, 5min);
  };
  wait_for_files(static_cast<std::int64_t>(random.generate_between(200, 470)));
  bed.expect_success(cluster.add_servers(1, 0), "adding a set");
  const bool has_failover = simulation.get_seed() % 2 == 1;
  wait_for_files(kLimit - 20);
  Node* leader = cluster.find_leader(static_cast<SetId>(random.generate_between(1, 3)));
  if (leader != nullptr && has_failover) {
    leader->machine.lose_power();
    cluster.start_all_nodes();
  }
  writers.wait_for_refusals();
  expect_true(writers.get_file_count() >= kLimit, "the quota refused file {} of {}", writers.get_file_count(),
              kLimit);
  writers.expect_bounded_overshoot(kLimit, has_failover ? 12s : 3s);
  bed.finish_scenario();
}

// The other sets know of much headroom when the home fails, and each could use all of it.
void run_quota_without_home(Simulation& simulation) {
  constexpr std::int64_t kLimit = 800;
  ProjectTestBed bed(simulation, generate_cluster_options(simulation, 4, kNeverWideningThreshold));
  pb::Project project;
  project.set_max_bytes(kLimit * kBlockSize);
  const ProjectId project_id = bed.create_project(project);
  const SetId home_set_id = bed.test_bed.find_owner(get_slot(project_id));
  std::map<SetId, InodeId> directory_ids = bed.create_directory_per_set(project_id);
  directory_ids.erase(home_set_id);
  PacedWriters writers(bed, directory_ids);
  simulation.run_for(3s);
  fail_set(bed.test_bed, home_set_id);
  const std::int64_t earlier_count = writers.get_file_count();
  simulation.run_for(5s);
  expect_true(writers.get_file_count() > earlier_count + 50,
              "a short outage of the home stopped the writers");
  simulation.run_for(2min);
  writers.expect_bounded_overshoot(kLimit, 12s);
  bed.test_bed.get_cluster().start_all_nodes();
  writers.wait_for_refusals();
  writers.expect_bounded_overshoot(kLimit, 12s);
  bed.finish_scenario();
}

// Each way of adding blocks is refused without a change, and succeeds right after an unlink on another set.
void run_full_project(Simulation& simulation) {
  constexpr std::int64_t kLimit = 3 * kChunkSize;
  ProjectTestBed bed(simulation, generate_cluster_options(simulation, 3, kNeverWideningThreshold));
  pb::Project project;
  project.set_max_bytes(kLimit);
  const ProjectId project_id = bed.create_project(project);
  const std::map<SetId, InodeId> directory_ids = bed.create_directory_per_set(project_id);
  Client& client = bed.test_bed.get_client();
  const Bytes block(std::string(kBlockSize, 'x'));
  std::unique_ptr<OpenFile> small = client.open_file(bed.create_inode({directory_ids.at(1), "small"}));
  std::unique_ptr<OpenFile> large = client.open_file(bed.create_inode({directory_ids.at(1), "large"}));
  bed.expect_success(large->write(0, Bytes(std::string(kLimit - 8 * kBlockSize, 'x'))), "write");
  for (int index = 0; index < 8; ++index)
    bed.create_inode({directory_ids.at(2), fmt::to_string(index)}, {.content = block});
  // The use log of a new leader is incomplete, so no file is freed early.
  simulation.run_for(1min);
  const auto discard_value = [](auto task) -> Task<Status> { co_return to_status(co_await task); };
  const std::vector<std::function<Task<Status>()>> changes{
      [&] { return small->write(0, block); }, [&] { return discard_value(small->append(block)); },
      [&] { return large->write(5 * kChunkSize, block); },
      [&] { return discard_value(large->append(block)); },
      [&] { return discard_value(client.create({directory_ids.at(3), "new"}, {.content = block})); }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const UsageMap usage = bed.fetch_usage();
    expect_code(simulation.run_task(changes[index]()), ErrorCode::kQuotaExceeded,
                fmt::format("change {}", index));
    expect_true(bed.fetch_usage() == usage, "the refused change {} has changed the usage", index);
    bed.expect_success(large->write(kChunkSize - 1, block), "overwriting in a full project");
    bed.expect_success(client.unlink({directory_ids.at(2), fmt::to_string(index)}), "unlink");
    bed.expect_success(changes[index](), fmt::format("change {} after an unlink", index));
    simulation.run_for(3s);
  }
  expect_code(simulation.run_task(large->append(Bytes(std::string(2 * kChunkSize, 'x')))),
              ErrorCode::kQuotaExceeded, "a long append");
  expect_code(simulation.run_task(client.create({directory_ids.at(3), "new"}, {.content = block})),
              ErrorCode::kExists, "creating an existing name");
  pb::SetProject limits;
  limits.set_project_id(project_id);
  limits.set_removes_max_bytes(true);
  bed.expect_success(bed.client->set_project(limits), "set_project");
  bed.expect_success(small->append(block), "an append after the quota was removed");
  small.reset();
  large.reset();
  bed.finish_scenario();
}

// Each new leader of the set with the unlinked file starts its grace period again.
void run_quota_wait_through_failovers(Simulation& simulation) {
  ProjectTestBed bed(simulation, generate_cluster_options(simulation, 2, kNeverWideningThreshold));
  pb::Project project;
  project.set_max_bytes(kBlockSize);
  const std::map<SetId, InodeId> directory_ids = bed.create_directory_per_set(bed.create_project(project));
  const NewFile file{.content = Bytes(std::string("content"))};
  const Location unlinked{directory_ids.at(1), "unlinked"};
  bed.create_inode(unlinked, file);
  simulation.run_for(5s);  // The other set learns that the project is full.
  bed.expect_success(bed.client->unlink(unlinked), "unlink");
  std::optional<Result<Attributes>> created;
  const auto create_file = [&]() -> Task<> {
    created = co_await bed.client->create({directory_ids.at(1 + simulation.get_seed() % 2), "new"}, file);
  };
  TaskScope scope;
  scope.spawn(create_file());
  for (int index = 0; index < 3; ++index) {
    bed.test_bed.get_cluster().find_leader(1)->machine.crash();
    bed.test_bed.get_cluster().start_all_nodes();
    simulation.run_for(20s);
  }
  simulation.run_until([&] { return created.has_value(); }, 1min);
  expect_true(created.has_value(), "the create has not returned after the failovers");
  expect_value(*created, "a create that fits once the unlinked file is freed");
  bed.finish_scenario();
}

// The inode of a directory is created and removed by a resolution, which follows the call's return.
void run_usage_after_return(Simulation& simulation) {
  ProjectTestBed bed(simulation, generate_cluster_options(simulation, 3, kNeverWideningThreshold));
  const ProjectId project_id = bed.create_project();
  const auto expect_file_count = [&](std::int64_t expected_count) {
    const std::int64_t count =
        bed.expect_success(bed.client->get_project(project_id), "get_project").usage().files();
    expect_true(count == expected_count, "the project counts {} of {} files", count, expected_count);
  };
  for (int index = 0; index < 10; ++index) {
    bed.create_inode({project_id, "directory"}, kDirectory);
    expect_file_count(2);
    bed.expect_success(bed.client->remove_directory({project_id, "directory"}), "remove_directory");
    expect_file_count(1);
  }
  bed.finish_scenario();
}

const DirectedScenarios kScenarios{
    {"project-boundary", run_project_boundary},
    {"project-usage-under-faults", run_usage_under_faults},
    {"quota-overshoot", run_quota_overshoot},
    {"quota-without-home", run_quota_without_home},
    {"project-usage-after-return", run_usage_after_return},
    {"quota-wait-through-failovers", run_quota_wait_through_failovers},
    {"full-project", run_full_project},
};

}  // namespace
}  // namespace shoal::simulation
