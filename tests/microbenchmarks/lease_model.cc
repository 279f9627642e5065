// Counts the requests that path resolution causes, with production servers and clients in the simulator.
//
// A task reads the attributes of a project's input file, and resolves the project's output directory. The
// publish itself is not simulated: it counts as kPublishRequestCount requests, spread evenly over the sets.
// With --files, all clients instead start at once and read the same small files, as of one Python
// environment.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>

#include "rpc/message_codec.h"
#include "simulation/cluster.h"
#include "simulation/failure.h"

namespace shoal::simulation {
namespace {

// Two lookups, a create, a write and a rename.
constexpr double kPublishRequestCount = 5;
constexpr std::size_t kModulesPerPackage = 10;

struct ModelOptions {
  std::size_t server_count = 12;
  std::size_t client_count = 12000;
  std::size_t project_count = 300;
  std::size_t depth = 6;
  double tasks_per_second = 1;
  std::size_t tasks_per_project = 10;
  std::size_t warmup_task_count = 20;
  std::size_t measured_task_count = 20;
  std::size_t file_count = 0;
};

using Path = std::vector<std::string>;

Task<InodeId> resolve_path(Client& client, const Path& path) {
  InodeId inode_id = expect_value(co_await client.get_permissions(kRootInodeId), "reading the root").inode_id;
  for (const std::string& name : path)
    inode_id = expect_value(co_await client.resolve({inode_id, name}), "resolve").attributes.inode_id;
  co_return inode_id;
}

class LeaseModel {
 public:
  explicit LeaseModel(const ModelOptions& options)
      : options_(options),
        cluster_(simulation_, {.set_count = options.server_count / 3, .widening_threshold = 2048}),
        writer_(cluster_.start_client(simulation_.add_machine("writer", Role::kClient))) {}
  LeaseModel(const LeaseModel&) = delete;
  LeaseModel& operator=(const LeaseModel&) = delete;
  ~LeaseModel() { simulation_.end_all_processes(); }

  void run_and_print() {
    simulation_.run_task(options_.file_count == 0 ? create_projects() : create_environment());
    simulation_.run_for(5s);
    for (std::size_t index = 0; index < options_.client_count; ++index) {
      Machine& machine = simulation_.add_machine(fmt::format("client{}", index), Role::kClient);
      Client& client = cluster_.start_client(machine);
      machine.get_process().spawn(options_.file_count == 0 ? run_client(client) : read_environment(client));
    }
    if (options_.file_count == 0) simulation_.run_for(options_.warmup_task_count * get_task_period());
    task_count_ = 0;
    simulation_.get_network().set_filter([this](const simulator::Packet& packet) {
      count_packet(packet);
      return std::optional<Duration>(0s);
    });
    if (options_.file_count == 0) {
      simulation_.run_for(options_.measured_task_count * get_task_period());
    } else {
      const auto is_finished = [this] { return task_count_ == options_.client_count * options_.file_count; };
      expect_true(simulation_.run_until(is_finished, 1h), "the clients did not read all files");
    }
    simulation_.get_network().set_filter(nullptr);
    for (const auto& [set_id, leader] : leaders_)
      expect_true(cluster_.find_leader(set_id) == leader, "set {} changed its leader", set_id);
    const auto task_count = static_cast<double>(task_count_);
    print_result(task_count, measure_rename());
  }

 private:
  [[nodiscard]] Duration get_task_period() const {
    return std::chrono::duration_cast<Duration>(1s / options_.tasks_per_second);
  }

  // The parent of the input file and of the output directory, which is `depth` directories deep.
  [[nodiscard]] Path make_project_path(std::size_t project_index) const {
    Path path{"data", fmt::format("project{}", project_index)};
    path.resize(options_.depth - 1, "level");
    return path;
  }

  Task<InodeId> create_file(Location location, std::uint32_t file_type) {
    co_return expect_value(co_await writer_.create(location, {.mode = file_type | 0755}), "create").inode_id;
  }

  Task<> create_projects() {
    expect_value(co_await writer_.connect(1min), "connect");
    const InodeId top_id = co_await create_file({kRootInodeId, "data"}, S_IFDIR);
    for (std::size_t index = 0; index < options_.project_count; ++index) {
      const Path path = make_project_path(index);
      InodeId inode_id = top_id;
      for (const std::string& name : std::span(path).subspan(1))
        inode_id = co_await create_file({inode_id, name}, S_IFDIR);
      co_await create_file({inode_id, "input"}, S_IFREG);
      co_await create_file({inode_id, "output"}, S_IFDIR);
    }
  }

  static Path make_module_path(std::size_t index) {
    return {"data", fmt::format("package{}", index / kModulesPerPackage), fmt::format("module{}", index)};
  }

  Task<> create_environment() {
    expect_value(co_await writer_.connect(1min), "connect");
    const InodeId top_id = co_await create_file({kRootInodeId, "data"}, S_IFDIR);
    InodeId package_id = 0;
    for (std::size_t index = 0; index < options_.file_count; ++index) {
      const Path path = make_module_path(index);
      if (index % kModulesPerPackage == 0) package_id = co_await create_file({top_id, path[1]}, S_IFDIR);
      expect_value(co_await writer_.create({package_id, path[2]}, {.content = Bytes(path[2])}), "create");
    }
  }

  // Each file counts as a task.
  Task<> read_environment(Client& client) {
    expect_value(co_await client.connect(1min), "connect");
    for (std::size_t index = 0; index < options_.file_count; ++index) {
      const Path path = make_module_path(index);
      const std::unique_ptr<OpenFile> file = client.open_file(co_await resolve_path(client, path));
      expect_true(expect_value(co_await file->read(0, kKiB), "read").view() == path[2],
                  "{} has wrong content", path[2]);
      ++task_count_;
    }
  }

  double generate_fraction() {
    constexpr std::uint64_t kRange = 1 << 30;
    return static_cast<double>(simulation_.get_random().generate_below(kRange)) / kRange;
  }

  // Tasks arrive as a Poisson process. A project's popularity is inversely proportional to its rank.
  Task<> run_client(Client& client) {
    expect_value(co_await client.connect(1min), "connect");
    Path input;
    Path output;
    while (true) {
      co_await sleep_for(
          client.get_router().get_loop(),
          std::chrono::duration_cast<Duration>(get_task_period() * -std::log(1 - generate_fraction())));
      if (is_stopping_) co_return;
      if (input.empty() || simulation_.get_random().generate_below(options_.tasks_per_project) == 0) {
        const double rank = std::pow(static_cast<double>(options_.project_count + 1), generate_fraction());
        input = output = make_project_path(static_cast<std::size_t>(rank) - 1);
        input.emplace_back("input");
        output.emplace_back("output");
      }
      ++running_task_count_;
      co_await resolve_path(client, input);
      co_await resolve_path(client, output);
      --running_task_count_;
      ++task_count_;
    }
  }

  void count_packet(const simulator::Packet& packet) {
    if (packet.type != simulator::PacketType::kRequest || packet.service != Service::kSet) return;
    const auto request = expect_value(decode_body<pb::SetRequest>(packet.message.body), "decoding a request");
    // As `shoal counters` does, this omits the attempts that a follower refuses.
    Node*& leader = leaders_[request.set_id()];
    if (leader == nullptr) leader = cluster_.find_leader(request.set_id());
    if (leader == nullptr || leader->get_address() != packet.get_destination()) return;
    ++counts_by_set_[request.set_id()];
    ++counts_by_operation_[request.operation_case()];
  }

  // Renames the directory that every client uses.
  Duration measure_rename() {
    is_stopping_ = true;
    expect_true(simulation_.run_until([this] { return running_task_count_ == 0; }, 1min),
                "a task did not finish");
    const Duration start_time = simulation_.now();
    expect_value(simulation_.run_task(writer_.rename({kRootInodeId, "data"}, {kRootInodeId, "moved"})),
                 "rename");
    return simulation_.now() - start_time;
  }

  void print_result(double task_count, Duration rename_duration) const {
    std::vector<double> counts;
    double request_count = 0;
    for (const auto& [set_id, count] : counts_by_set_) request_count += counts.emplace_back(count);
    counts.resize(options_.server_count / 3);
    std::ranges::sort(counts);
    const double added_count = options_.file_count == 0 ? kPublishRequestCount : 0;
    const double publish_count = added_count * task_count / static_cast<double>(counts.size());
    const double median = (counts[(counts.size() - 1) / 2] + counts[counts.size() / 2]) / 2;
    fmt::print(
        "servers={} clients={} depth={} rate={} requests_per_task={:.2f} busiest_over_median={:.2f} "
        "rename_ms={}",
        options_.server_count, options_.client_count, options_.depth, options_.tasks_per_second,
        added_count + request_count / task_count, (counts.back() + publish_count) / (median + publish_count),
        rename_duration / 1ms);
    for (const auto& [operation, count] : counts_by_operation_)
      fmt::print(" {}={:.2f}", pb::SetRequest::descriptor()->FindFieldByNumber(operation)->name(),
                 count / task_count);
    fmt::print("\n");
  }

  ModelOptions options_;
  Simulation simulation_{1};
  Cluster cluster_;
  Client& writer_;
  std::uint64_t task_count_ = 0;
  std::size_t running_task_count_ = 0;
  bool is_stopping_ = false;
  std::map<SetId, Node*> leaders_;
  std::map<SetId, double> counts_by_set_;
  std::map<int, double> counts_by_operation_;
};

}  // namespace
}  // namespace shoal::simulation

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  shoal::simulation::ModelOptions options;
  CLI::App app("Counts the requests of path resolution in a simulated volume");
  app.option_defaults()->always_capture_default();
  app.add_option("--servers", options.server_count)->check(CLI::Range(3, 3000));
  app.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  app.add_option("--projects", options.project_count)->check(CLI::PositiveNumber);
  app.add_option("--depth", options.depth, "Of an output directory")->check(CLI::Range(3, 100));
  app.add_option("--rate", options.tasks_per_second, "Tasks a second for each client")
      ->check(CLI::PositiveNumber);
  app.add_option("--tasks-per-project", options.tasks_per_project, "Mean, before a client chooses again")
      ->check(CLI::PositiveNumber);
  app.add_option("--warmup-tasks", options.warmup_task_count, "For each client");
  app.add_option("--measured-tasks", options.measured_task_count, "For each client")
      ->check(CLI::PositiveNumber);
  app.add_option("--files", options.file_count, "Read this many files instead of running tasks");
  CLI11_PARSE(app, argc, argv);
  shoal::simulation::LeaseModel(options).run_and_print();
}
