// Random histories in which one or two sets lose their latest changes. After the recovery, each file has one
// of its past states or is suspect, and each snapshot is exact or stale. What the loss cannot affect is
// intact.
#include "client/cache/content_cache.h"
#include "client/locks/file_locks.h"
#include "client/snapshots/snapshot_catalogs.h"
#include "protocol/projects.h"
#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_loss.h"
#include "tools/fsck/loss_acceptance.h"

namespace shoal::simulation {
namespace {

constexpr std::uint64_t kCellSize = 64;
constexpr ChunkIndex kChunkCount = 4;
constexpr int kDirectoryCount = 4;
constexpr int kFileCount = 10;
constexpr std::uint32_t kWideningThreshold = 12;

struct Content {
  static Content parse(std::string_view bytes) {
    Content content{.size = bytes.size()};
    for (std::size_t offset = 0; (offset = bytes.find_first_not_of('\0', offset)) != std::string::npos;
         offset += kCellSize) {
      const std::string_view cell = bytes.substr(offset, kCellSize);
      content.cells[offset] = cell == std::string(kCellSize, cell.front()) ? cell.front() : '?';
    }
    return content;
  }

  [[nodiscard]] std::string describe() const {
    std::string text = fmt::format("size={}", size);
    for (const auto& [offset, value] : cells) text += fmt::format(" {}:{}", offset, value);
    return text;
  }

  friend bool operator==(const Content&, const Content&) = default;

  std::uint64_t size = 0;
  std::map<std::uint64_t, char> cells;  // By offset. Each is kCellSize equal bytes other than 0.
};

struct File {
  [[nodiscard]] SlotSet get_slots() const {
    SlotSet slots;
    for (ChunkIndex index = 0; index <= kChunkCount; ++index) slots.add(get_chunk_slot(inode_id, index));
    return slots;
  }

  InodeId inode_id = 0;
  std::vector<Content> states{1};
  std::vector<std::pair<Location, std::size_t>>
      names;              // With the index of the state that each has published.
  bool is_small = false;  // Its changes start in the first chunk.
  bool is_removed = false;
  Duration changed_at{};
  std::unique_ptr<FileLocks> locks;
};

struct Snapshot {
  SnapshotEpoch epoch = 0;
  Duration created_at{};
  SlotSet lost_slots;
  std::map<InodeId, std::pair<Content, SlotSet>> files;
};

class RandomHistory {
 public:
  explicit RandomHistory(Simulation& simulation)
      : simulation_(simulation), test_bed_(simulation, make_options(), kNoWorkers) {}

  void run_incident() {
    create_files();
    run_changes();
    cluster_.wait_until_healthy();
    create_snapshot();
    const Duration settled_at = snapshots_.back().created_at;

    std::vector<SetLoss> losses;
    for (const SetId set_id : choose_sets()) {
      losses.emplace_back(test_bed_, set_id, SetLoss::choose_kind(random_));
      run_changes();
    }
    if (random_.generate_bool(0.2)) grow_volume();
    const bool has_missed_recovery = random_.generate_bool(0.15);
    if (has_missed_recovery) force_recovery();
    run_changes();
    for (const InodeId directory_id : directory_ids_) {
      if (random_.generate_bool()) widen_directory(directory_id);
    }
    simulation_.run_for(random_.choose_value<Duration>({0s, 5s, kOrphanGracePeriod + 10s}));
    disconnect_client();
    recover_sets(test_bed_, losses);
    connect_client();

    SlotSet lost_slots;
    SlotSet erased_slots;
    bool has_revivals_only = true;
    for (const SetLoss& loss : losses) {
      if (loss.kind != SetLoss::Kind::kReboot) lost_slots.add(loss.slots);
      if (loss.kind == SetLoss::Kind::kNoSurvivor) erased_slots.add(loss.slots);
      has_revivals_only &= loss.kind != SetLoss::Kind::kRestoredDisk;
      for (Snapshot& snapshot : snapshots_) {
        if (snapshot.created_at < loss.lost_after) continue;
        // The other sets free a snapshot that its home has lost.
        snapshot.lost_slots.add(loss.slots.contains(get_slot(kNoProject)) ? kAllSlots : loss.slots);
      }
    }
    for (const File& file : files_) {
      const SlotSet& affecting_slots =
          file.changed_at > settled_at || has_missed_recovery ? lost_slots : erased_slots;
      verify_file(file, /*is_intact=*/file.get_slots().intersect(affecting_slots).empty(), has_revivals_only);
    }
    verify_stability();
    accept_files();
    verify_stability();
    cluster_.expect_clean_fsck();
  }

 private:
  ClusterOptions make_options() {
    ClusterOptions options{.set_count = random_.generate_between(2, 4),
                           .widening_threshold = kWideningThreshold};
    options.controller.replacement_delay = 24h;
    // The store must not recognize a restored disk.
    options.controller.high_water_mark_interval = 24h;
    return options;
  }

  template <typename T>
  T expect_success(Task<Result<T>> task, std::string_view action) {
    return expect_value(simulation_.run_task(std::move(task)), action);
  }

  void connect_client() {
    for (File& file : files_) file.locks.reset();
    connection_.emplace(test_bed_.connect_client(make_name()));
    get_client().get_content_cache().set_capacity(0);
  }

  void disconnect_client() {
    for (File& file : files_) file.locks.reset();
    connection_->machine.crash();
  }

  Client& get_client() { return connection_->client; }
  std::string make_name() { return fmt::format("name{}", ++name_count_); }
  Location make_location() { return {random_.choose_element(directory_ids_), make_name()}; }

  std::set<SetId> choose_sets() {
    const std::vector<SetId> set_ids =
        expect_success(cluster_.get_admin().fetch_layout(), "fetching the layout").list_current_sets();
    std::set<SetId> chosen_ids{random_.choose_element(set_ids)};
    if (random_.generate_bool()) chosen_ids.insert(random_.choose_element(set_ids));
    return chosen_ids;
  }

  void create_files() {
    connect_client();
    directory_ids_.clear();
    for (int index = 0; index < kDirectoryCount; ++index) {
      const Location location{kRootInodeId, make_name()};
      directory_ids_.push_back(
          expect_success(get_client().create(location, {.mode = S_IFDIR | 0755}), "mkdir").inode_id);
    }
    for (int index = 0; index < kFileCount; ++index) {
      File& file = files_.emplace_back();
      file.is_small = random_.generate_bool(0.3);
      const Location& location = file.names.emplace_back(make_location(), 0).first;
      file.inode_id = expect_success(get_client().create(location, {}), "create").inode_id;
      for (auto count = random_.generate_below(6); count > 0; --count) change_content(file);
    }
  }

  void run_changes() {
    for (auto count = random_.generate_below(25); count > 0; --count) {
      const std::uint64_t choice = random_.generate_below(100);
      if (File& file = random_.choose_element(files_); choice < 92 && !file.is_removed) {
        file.changed_at = simulation_.now();
        choice < 60 ? change_content(file) : choice < 84 ? change_name(file) : lock_file(file);
      } else if (choice >= 96) {
        create_snapshot();
      } else if (choice >= 92) {
        widen_directory(random_.choose_element(directory_ids_));
      }
      simulation_.run_for(random_.choose_value<Duration>({0s, 0s, 100ms, 3s}));
    }
  }

  void widen_directory(InodeId directory_id) {
    for (std::uint32_t index = 0; index < kWideningThreshold; ++index)
      expect_success(get_client().create({directory_id, make_name()}, {}), "create");
  }

  void change_content(File& file) {
    Content content = file.states.back();
    const std::unique_ptr<OpenFile> handle = get_client().open_file(file.inode_id);
    // A range can cross the end of a chunk.
    const std::uint64_t offset =
        get_chunk_start(file.is_small ? 0 : random_.generate_below(kChunkCount)) +
        random_.choose_value<std::uint64_t>({0, kCellSize, 2 * kFileBlockSize, kChunkSize - kCellSize});
    const std::uint64_t end = offset + 2 * kCellSize;
    const std::uint64_t choice = random_.generate_below(10);
    if (choice < 6) {
      const auto value = static_cast<char>('A' + file.states.size() % 58);
      content.cells[offset] = content.cells[offset + kCellSize] = value;
      content.size = std::max(content.size, end);
      expect_success(handle->write(offset, Bytes(std::string(end - offset, value))), "write");
    } else if (choice < 9) {
      content.size = offset;
      content.cells.erase(content.cells.lower_bound(offset), content.cells.end());
      expect_success(get_client().set_attributes(file.inode_id, {.size = offset}), "truncate");
    } else {
      content.cells.erase(content.cells.lower_bound(offset), content.cells.lower_bound(end));
      expect_success(handle->punch_hole(offset, end - offset), "punching a hole");
    }
    file.states.push_back(std::move(content));
  }

  void change_name(File& file) {
    if (file.names.empty()) return;
    const Location source = file.names.back().first;
    if (random_.generate_bool(0.25)) {
      file.is_removed = true;
      if (file.locks) lock_file(file);
      expect_success(get_client().unlink(source), "unlink");
      return;
    }
    if (random_.generate_bool()) change_content(file);
    file.names.emplace_back(make_location(), file.states.size() - 1);
    expect_success(get_client().rename(source, file.names.back().first), "rename");
  }

  // Releases the lock if the file has one.
  void lock_file(File& file) {
    pb::FileLock lock;
    lock.set_end(kMaxFileSize);
    lock.set_is_exclusive(true);
    if (file.locks) {
      expect_success(file.locks->unlock(lock), "unlock");
      return file.locks.reset();
    }
    file.locks = get_client().open_locks(file.inode_id);
    // The lock of an evicted client may not have expired yet.
    if (!simulation_.run_task(file.locks->try_lock(lock))) file.locks.reset();
  }

  void create_snapshot() {
    simulation_.run_for(5s);  // The truncations finish.
    Snapshot snapshot;
    snapshot.epoch = expect_success(shoal::create_snapshot(connect_administrator(), kNoProject, make_name()),
                                    "create_snapshot")
                         .epoch();
    snapshot.created_at = simulation_.now();
    for (const File& file : files_) {
      if (!file.is_removed) snapshot.files[file.inode_id] = {file.states.back(), file.get_slots()};
    }
    snapshots_.push_back(std::move(snapshot));
  }

  Router& connect_administrator() {
    Client& client = cluster_.start_client(simulation_.add_machine(make_name(), Role::kAdministrator));
    expect_success(client.connect(1min), "connect");
    return client.get_router();
  }

  void grow_volume() {
    expect_success(cluster_.add_servers(1, 0), "adding a set");
    simulation_.run_for(random_.generate_duration(0s, 10s));
  }

  void force_recovery() {
    disconnect_client();
    pb::ConfigRequest request;
    request.mutable_start_recovery();
    expect_success(cluster_.get_admin().call(request), "starting a recovery");
    test_bed_.wait_for_recovery();
    connect_client();
  }

  // Fails with kNotFound for a file without links.
  Result<Content> read_file(InodeId inode_id) {
    SHOAL_ASSIGN(const Attributes attributes, simulation_.run_task(get_client().get_attributes(inode_id)));
    if (attributes.link_count == 0) return ErrorCode::kNotFound;
    const std::unique_ptr<OpenFile> handle = get_client().open_file(inode_id);
    SHOAL_ASSIGN(const Bytes bytes, simulation_.run_task(handle->read(0, get_chunk_start(kChunkCount + 1))));
    return Content::parse(bytes.view());
  }

  void verify_file(const File& file, bool is_intact, bool checks_names) {
    const Result<Content> content = read_file(file.inode_id);
    if (!content) {
      expect_true(content.code() == ErrorCode::kNotFound ? file.is_removed || !is_intact
                                                         : content.code() == ErrorCode::kIo && !is_intact,
                  "inode {:x} gives {}: is_intact={}", file.inode_id, content.error().to_string(), is_intact);
      return;
    }
    std::size_t min_index = is_intact ? file.states.size() - 1 : 0;
    for (const auto& [location, state_index] : file.names) {
      if (checks_names && simulation_.run_task(get_client().lookup(location)))
        min_index = std::max(min_index, state_index);
    }
    expect_true(std::ranges::count(std::span(file.states).subspan(min_index), *content) != 0,
                "inode {:x} has no permitted state: {}; the last of {} is: {}", file.inode_id,
                content->describe(), file.states.size() - min_index, file.states.back().describe());
  }

  // `shoal snapshot diff` skips the files that select_inodes rejects.
  void verify_difference(const SnapshotReader& reader, InodeId inode_id, const Content& content) {
    for (const Snapshot& base : snapshots_) {
      const auto base_file = base.files.find(inode_id);
      if (base.epoch >= reader.get_id().epoch || base_file == base.files.end() ||
          base_file->second.first.size == content.size)
        continue;
      const InodeSelection selection =
          expect_success(reader.select_inodes({inode_id}, {}, base.epoch), "select_inodes");
      expect_true(selection.matches.contains(inode_id), "inode {:x} counts as unchanged since snapshot {}",
                  inode_id, base.epoch);
    }
  }

  // Returns a description of every result.
  std::string verify_volume() {
    std::string results;
    for (const File& file : files_) {
      const Result<Content> content = read_file(file.inode_id);
      results += fmt::format("{:x}: {}\n", file.inode_id,
                             content ? content->describe() : Error{content.code(), {}}.to_string());
    }
    for (const Snapshot& snapshot : snapshots_) {
      const SnapshotReader reader(get_client().get_router(), {kNoProject, snapshot.epoch});
      for (const auto& [inode_id, file] : snapshot.files) {
        const auto read_content = [&]() -> Task<Result<Bytes>> {
          SHOAL_CO_ASSIGN(const SnapshotInode inode, co_await reader.get_inode(inode_id));
          co_return co_await reader.read_content(inode, 0, inode.attributes.size);
        };
        const Result<Bytes> bytes = simulation_.run_task(read_content());
        const bool may_be_stale = !file.second.intersect(snapshot.lost_slots).empty();
        expect_true(bytes ? Content::parse(bytes->view()) == file.first
                          : bytes.code() == ErrorCode::kStaleHandle && may_be_stale,
                    "inode {:x} of snapshot {} gives {}, instead of {}", inode_id, snapshot.epoch,
                    bytes ? Content::parse(bytes->view()).describe() : bytes.error().to_string(),
                    file.first.describe());
        results += bytes ? '+' : '-';
        if (bytes) verify_difference(reader, inode_id, file.first);
      }
    }
    return results;
  }

  // Neither a recovery without a loss nor a move changes any result.
  void verify_stability() {
    const std::string results = verify_volume();
    if (random_.generate_bool(0.2)) {
      grow_volume();
      cluster_.wait_until_healthy();
    }
    force_recovery();
    const std::string later_results = verify_volume();
    expect_true(later_results == results, "the results have changed from\n{}\nto\n{}", results,
                later_results);
  }

  // The next incident starts from what the files have now.
  void accept_files() {
    expect_success(fsck::accept_losses(cluster_.get_admin(), {"/"}, 1min,
                                       [](const std::string&, fsck::AcceptanceKind) {}),
                   "accepting the losses");
    std::erase_if(
        files_, [this](const File& file) { return read_file(file.inode_id).code() == ErrorCode::kNotFound; });
    for (File& file : files_) {
      file.states = {expect_value(read_file(file.inode_id), "reading an accepted file")};
      file.is_removed = false;
      std::erase_if(file.names, [this](const auto& name) {
        return !simulation_.run_task(get_client().lookup(name.first));
      });
      for (auto& [location, state_index] : file.names) state_index = 0;
      for (const auto& [offset, value] : file.states.back().cells) {
        expect_true(expect_success(get_client().seek_file(file.inode_id, offset, SeekTarget::kData),
                                   "seek") == offset,
                    "inode {:x} has data in a hole: offset={}", file.inode_id, offset);
      }
    }
  }

  Simulation& simulation_;
  simulator::Random& random_ = simulation_.get_random();
  TestBed test_bed_;
  Cluster& cluster_ = test_bed_.get_cluster();
  std::optional<ClientConnection> connection_;
  std::vector<InodeId> directory_ids_;
  std::vector<File> files_;
  std::vector<Snapshot> snapshots_;
  int name_count_ = 0;
};

void run_random_losses(Simulation& simulation) {
  RandomHistory history(simulation);
  history.run_incident();
  history.run_incident();
}

const DirectedScenarios kScenarios{{"random-losses", run_random_losses}};

}  // namespace
}  // namespace shoal::simulation
