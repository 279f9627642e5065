// A purge beside other clients' changes. No change may be acknowledged between a match and its removal.
#include "protocol/chunk_range.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"
#include "tools/tree/tree_search.h"

namespace shoal::simulation {
namespace {

constexpr std::int64_t kOldTime = 1000;
constexpr std::uint32_t kChangedPermissions = 0400;
constexpr std::size_t kDirectoryCount = 4;
constexpr std::size_t kFileCount = 40;

// kCreation lets a directory widen, which moves the entries of its subdirectories.
enum class Change : std::uint8_t { kNone, kWrite, kStripedWrite, kAppend, kRead, kChmod, kLink, kCreation };

struct PurgedFile {
  Location location;
  InodeId inode_id = 0;
  Change change = Change::kNone;
  Duration changed_at = Duration::max();
  std::uint64_t commit_sequence = 0;
  Duration commit_sent_at{0};  // Of the last transaction's first request.
};

struct PurgedDirectory {
  Location location;
  InodeId inode_id = 0;
  Duration renamed_at = Duration::max();
};

class PurgeScenario {
 public:
  explicit PurgeScenario(Simulation& simulation)
      : simulation_(simulation),
        test_bed_(
            simulation,
            generate_cluster_options(simulation, 3, random_.generate_bool() ? 16 : kNeverWideningThreshold),
            kNoWorkers) {
    create_tree();
  }

  void run() {
    {
      const SetTraffic traffic(simulation_, [this](const SetPacket& packet) { return delay_packet(packet); });
      purger_.machine.get_process().spawn(run_purge());
      for (auto& [name, file] : files_) user_.machine.get_process().spawn(change_file(file));
      user_.machine.get_process().spawn(rename_directory(random_.choose_element(directories_)));
      expect_true(simulation_.run_until([&] { return finished_count_ == kFileCount + 2; }, 1min),
                  "the purge or a change did not return: finished_count={}", finished_count_);
    }
    for (const auto& [path, match] : removed_files_) check_removal(path, match);
    test_bed_.verify_convergence();
  }

 private:
  InodeId create_inode(const Location& location, NewFile file) {
    return expect_value(simulation_.run_task(test_bed_.get_client().create(location, std::move(file))),
                        "create")
        .inode_id;
  }

  // Each directory is in the previous one.
  void create_tree() {
    for (std::size_t index = 0; index < kDirectoryCount; ++index) {
      const Location location{index == 0 ? parent_id_ : directories_.back().inode_id,
                              fmt::format("d{}", index)};
      directories_.push_back({location, create_inode(location, {.mode = S_IFDIR | 0700})});
    }
    for (std::size_t index = 0; index < kFileCount; ++index) {
      const Location location{random_.choose_element(directories_).inode_id, fmt::format("f{}", index)};
      NewFile file{.mode = S_IFREG | 0600, .access_time = kOldTime, .modification_time = kOldTime};
      files_[location.name] = {location, create_inode(location, std::move(file)),
                               static_cast<Change>(random_.generate_below(8))};
    }
  }

  Duration delay_packet(const SetPacket& packet) {
    if (packet.is_request(pb::SetRequest::kExecute) && !packet.request.execute().steps().empty()) {
      const pb::Execute& commit = packet.request.execute();
      const auto file = files_.find(commit.steps(0).remove_entry().name().name());
      const std::uint64_t sequence = commit.transaction().sequence();
      if (file != files_.end() && std::exchange(file->second.commit_sequence, sequence) != sequence)
        file->second.commit_sent_at = simulation_.now();
    }
    return random_.generate_duration(0ms, max_packet_delay_);
  }

  Task<> run_purge() {
    const Caller caller;
    const Attributes parent = expect_value(co_await purger_.client.get_attributes(parent_id_), "stat");
    tree::FileSearch search;
    search.filter.set_max_modification_time(kOldTime);
    search.filter.set_max_access_time(kOldTime);
    search.report_file = [&](std::string_view path, const Attributes& match) {
      removed_files_.emplace_back(path, match);
    };
    search.flush_reports = []() -> Task<> { co_return; };
    tree::Progress progress{.report_error = [](const std::string& path, const Error& error) {
      expect_true(false, "the purge failed: path={} error={}", path, error.to_string());
    }};
    const tree::VolumeLocation location{purger_.client, caller, parent, "d0"};
    const Result<std::uint64_t> result = co_await tree::purge_tree(location, location.name, search, progress);
    expect_true(result || result.code() == ErrorCode::kNotFound, "the purge did not start");
    ++finished_count_;
  }

  Task<> sleep_randomly() {
    return sleep_for(user_.client.get_router().get_loop(),
                     random_.generate_duration(0ms, 40 * max_packet_delay_));
  }

  Task<Status> apply_change(const PurgedFile& file) {
    Client& client = user_.client;
    const std::unique_ptr<OpenFile> handle = client.open_file(file.inode_id);
    const Bytes content(std::string("new"));
    const Location sibling{file.location.directory_id, file.location.name + ".new"};
    switch (file.change) {
      case Change::kWrite:
        co_return co_await handle->write(0, content);
      case Change::kStripedWrite:
        co_return co_await handle->write(get_chunk_start(2), content);
      case Change::kAppend:
        co_return to_status(co_await handle->append(content));
      case Change::kRead:
        client.record_read(file.inode_id, kOldTime);
        co_return co_await client.flush_access_times();
      case Change::kChmod:
        co_return to_status(
            co_await client.set_attributes(file.inode_id, {.permissions = kChangedPermissions}));
      case Change::kLink:
        co_return to_status(co_await client.link(file.inode_id, {parent_id_, file.location.name + ".link"}));
      case Change::kCreation:
        for (int index = 0; index < 8; ++index) {
          const Location location{sibling.directory_id, sibling.name + std::to_string(index)};
          expect_value(co_await client.create(location, {.mode = S_IFREG | 0600}), "create");
        }
        break;
      case Change::kNone:
        break;
    }
    co_return ErrorCode::kNotFound;
  }

  Task<> change_file(PurgedFile& file) {
    co_await sleep_randomly();
    if (co_await apply_change(file)) file.changed_at = simulation_.now();
    ++finished_count_;
  }

  Task<> rename_directory(PurgedDirectory& directory) {
    co_await sleep_randomly();
    const Location destination{random_.generate_bool() ? directory.location.directory_id : parent_id_,
                               "kept"};
    expect_value(co_await user_.client.rename(directory.location, destination), "rename");
    directory.renamed_at = simulation_.now();
    ++finished_count_;
  }

  void check_removal(const std::string& path, const Attributes& match) const {
    const PurgedFile& file = files_.at(path.substr(path.rfind('/') + 1));
    const bool precedes_match = (match.mode & 0777) == kChangedPermissions || match.link_count > 1;
    expect_true(precedes_match || file.changed_at > file.commit_sent_at,
                "a changed file was removed: path={} change={}", path, static_cast<int>(file.change));
    for (const PurgedDirectory& directory : directories_) {
      expect_true(path.find(directory.location.name + "/") == std::string::npos ||
                      directory.renamed_at > file.commit_sent_at,
                  "a file was removed from a renamed directory: path={}", path);
    }
  }

  Simulation& simulation_;
  simulator::Random& random_ = simulation_.get_random();
  TestBed test_bed_;
  InodeId parent_id_ = test_bed_.create_unrecorded_directory();
  ClientConnection purger_ = test_bed_.connect_client("purger");
  ClientConnection user_ = test_bed_.connect_client("user");
  Duration max_packet_delay_ = random_.generate_duration(1ms, 20ms);
  std::vector<PurgedDirectory> directories_;
  std::map<std::string, PurgedFile> files_;
  std::vector<std::pair<std::string, Attributes>> removed_files_;
  std::size_t finished_count_ = 0;
};

void run_purge_beside_changes(Simulation& simulation) { PurgeScenario(simulation).run(); }

// The update of an access time waits for longer than the timeout of the client's other cleanup.
void run_disconnect_during_stalled_update(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  Client& client = test_bed.get_client();
  const InodeId inode_id = test_bed.create_unrecorded_file();
  expect_value(simulation.run_task(client.set_attributes(inode_id, {.access_time = kOldTime})), "utimes");
  const ClientConnection reader = test_bed.connect_client("reader");
  expect_value(simulation.run_task(reader.client.get_attributes(inode_id)), "stat");
  {
    const Duration stall_end = simulation.now() + 20s;
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
      const bool is_dropped =
          packet.is_request(pb::SetRequest::kAdvanceAccessTime) && simulation.now() < stall_end;
      return is_dropped ? std::nullopt : std::optional(Duration(0));
    });
    reader.client.record_read(inode_id, kOldTime);
    simulation.run_task(reader.client.disconnect(2s));
  }
  const Attributes file = expect_value(simulation.run_task(client.get_attributes(inode_id)), "stat");
  expect_true(file.access_time != kOldTime, "the client has ended without saving the access time");
  test_bed.verify_convergence();
}

// A leader's batch omits a file with a large ACL, so the search asks for that file again after the rename.
void run_search_beside_rename(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  Client& client = test_bed.get_client();
  const InodeId parent_id = test_bed.create_unrecorded_directory();
  const InodeId directory_id =
      expect_value(simulation.run_task(client.create({parent_id, "runs"}, {.mode = S_IFDIR | 0700})), "mkdir")
          .inode_id;
  NewFile file{.access_acl = std::string(200, 'a')};
  expect_value(simulation.run_task(client.create({directory_id, "partial"}, std::move(file))), "create");

  const ClientConnection searcher = test_bed.connect_client("searcher");
  const Caller caller;
  const Attributes parent =
      expect_value(simulation.run_task(searcher.client.get_attributes(parent_id)), "stat");
  const tree::VolumeLocation location{searcher.client, caller, parent, "runs"};
  std::size_t match_count = 0;
  tree::FileSearch search;
  search.report_file = [&](std::string_view /*path*/, const Attributes& /*match*/) { ++match_count; };
  search.flush_reports = []() -> Task<> { co_return; };
  tree::Progress progress{.report_error = [](const std::string& path, const Error& error) {
    expect_true(false, "the search failed: path={} error={}", path, error.to_string());
  }};
  std::optional<Status> status;
  const auto run_search = [&]() -> Task<> {
    status = co_await tree::search_tree(location, location.name, search, progress);
  };
  {
    PacketGate gate(simulation, [](const SetPacket& packet) {
      return packet.is_request(pb::SetRequest::kGetManyAttributes);
    });
    searcher.machine.get_process().spawn(run_search());
    gate.expect_packet();
    const Status renamed = to_status(simulation.run_task(
        client.rename({directory_id, "partial"}, {directory_id, "final"}, RenameMode::kReplace)));
    expect_true(static_cast<bool>(renamed), "the rename failed");
    gate.release();
  }
  expect_true(simulation.run_until([&] { return status.has_value(); }, 1min) && *status,
              "the search did not succeed");
  expect_true(match_count == 1, "the renamed file has match_count={}", match_count);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{
    {"search-beside-rename", run_search_beside_rename},
    {"purge-beside-changes", run_purge_beside_changes},
    {"disconnect-during-stalled-update", run_disconnect_during_stalled_update}};

}  // namespace
}  // namespace shoal::simulation
