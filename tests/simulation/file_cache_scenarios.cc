// Watches and page leases, with a model of a kernel's cache.
#include <linux/posix_acl.h>
#include <unistd.h>

#include "client/cache/page_lease.h"
#include "posix/acl.h"
#include "protocol/file_cache_rules.h"
#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/file_authority.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

// A client with one open file, of which it caches the size and the first bytes of pages.
class ModelCache final : public FileCache, public std::enable_shared_from_this<ModelCache> {
 public:
  static constexpr std::size_t kCachedLength = 8;

  ModelCache(const ClientConnection& connection, InodeId inode_id)
      : client_(connection.client),
        loop_(connection.machine.get_process().get_loop()),
        inode_id_(inode_id),
        file_(client_.open_file(inode_id)),
        lease_(client_.get_page_lease(inode_id)) {}

  static ModelCache& create(const ClientConnection& connection, InodeId inode_id) {
    const auto cache = std::make_shared<ModelCache>(connection, inode_id);
    cache->lease_->set_cache(cache);
    return *connection.machine.get_process().emplace<std::shared_ptr<ModelCache>>(cache);
  }

  OpenFile& get_file() { return *file_; }
  PageLease& get_lease() { return *lease_; }
  EventLoop& get_loop() { return loop_; }
  [[nodiscard]] const Status& get_writeback_status() const { return writeback_status_; }
  Task<Status> start_watch() { return client_.get_watches().start_watch(inode_id_, weak_from_this(), {}); }
  void stop_watch() { client_.get_watches().stop_watch(inode_id_); }
  [[nodiscard]] const std::string& get_access_acl() const { return attributes_.access_acl; }
  [[nodiscard]] bool has_watch_lapsed() const { return has_watch_lapsed_; }
  void close_file() { file_.reset(); }
  [[nodiscard]] std::optional<std::uint64_t> find_cached_size() const {
    return loop_.now() < expiry_time_ ? std::optional(attributes_.size) : std::nullopt;
  }

  // From now on a greater size is applied only after a page fault, as during a lowering of a kernel's size,
  // and not within `delay`.
  void defer_growth(Duration delay = 0s) {
    defers_growth_ = true;
    deferral_end_time_ = loop_.now() + delay;
  }

  // From now on a greater size is applied after `delay`, as behind a slow removal of pages.
  void delay_growth(Duration delay) { growth_delay_ = delay; }

  void add_attributes(const Attributes& attributes) override {
    announced_size_ = std::max(announced_size_, attributes.size);
    if ((defers_growth_ || growth_delay_ != 0s) && attributes.size > attributes_.size) {
      growths_.spawn(apply_growth(attributes));
    } else if (attributes.version >= attributes_.version) {
      attributes_ = attributes;
    }
  }
  Task<bool> try_wait_until_applied() override {
    if (growth_delay_ != 0s) {
      while (attributes_.size < announced_size_) co_await sleep_for(loop_, 10ms);
      co_return true;
    }
    if (!growths_.empty()) co_await sleep_for(loop_, 1ms);
    const bool is_applied = growths_.empty();
    co_return is_applied;
  }
  Task<> wait_until_applied() override { co_return; }
  [[nodiscard]] bool has_unapplied_attributes() const override { return attributes_.size < announced_size_; }
  void add_content(std::uint64_t /*version*/, Bytes /*content*/) override {}
  void extend_watch(MonotonicTime expiry_time) override {
    has_watch_lapsed_ |= expiry_time_ != MonotonicTime() && loop_.now() >= expiry_time_;
    expiry_time_ = expiry_time + kSizeGracePeriod;
  }

  Task<> remove_pages(PageRanges pages) override {
    std::map<std::uint64_t, std::string> removed;
    std::erase_if(
        pages_, [&](const auto& page) { return contains(pages, page.first) && removed.insert(page).second; });
    for (const auto& page : removed) {
      const Status status = co_await file_->write_pages(page.first, Bytes(std::string(page.second)));
      if (status) continue;
      writeback_status_ = status;
      lease_->record_failed_writeback();
    }
  }

  // As a store through a mapping: increments the first byte of the page at `offset`.
  Task<Status> increment_byte(std::uint64_t offset) {
    if (!pages_.contains(offset)) {
      SHOAL_CO_ASSIGN(const PageLease::Pin pin,
                      co_await lease_->pin_pages(get_pages(offset, 1), PageLease::Purpose::kWritableFill));
      SHOAL_CO_ASSIGN(const Bytes content, co_await file_->read_pages(offset, kCachedLength));
      pages_[offset] = content.view();
    }
    ++pages_[offset][0];
    co_return {};
  }

 private:
  Task<> apply_growth(Attributes attributes) {
    if (growth_delay_ != 0s) co_await sleep_for(loop_, growth_delay_);
    if (loop_.now() < deferral_end_time_) co_await sleep_for(loop_, deferral_end_time_ - loop_.now());
    if (defers_growth_) expect_value(co_await file_->read(0, kCachedLength), "read");
    if (attributes.version >= attributes_.version) attributes_ = attributes;
  }

  Client& client_;
  EventLoop& loop_;
  InodeId inode_id_;
  std::unique_ptr<OpenFile> file_;
  std::shared_ptr<PageLease> lease_;
  Attributes attributes_;
  MonotonicTime expiry_time_;
  std::map<std::uint64_t, std::string> pages_;
  Status writeback_status_;
  bool has_watch_lapsed_ = false;
  bool defers_growth_ = false;
  MonotonicTime deferral_end_time_;
  Duration growth_delay_{};
  std::uint64_t announced_size_ = 0;
  TaskScope growths_;
};

constexpr std::array<std::uint64_t, 2> kPageOffsets{0, 2 * kChunkSize};

void write_content(TestBed& test_bed, OpenFile& file, std::uint64_t offset, std::string content) {
  expect_value(test_bed.get_simulation().run_task(file.write(offset, Bytes(std::move(content)))), "write");
}

std::string read_content(TestBed& test_bed, InodeId inode_id, std::uint64_t offset, std::size_t length) {
  const std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
  return std::string(
      expect_value(test_bed.get_simulation().run_task(file->read(offset, length)), "read").view());
}

InodeId create_sparse_file(TestBed& test_bed) {
  const InodeId inode_id = test_bed.create_unrecorded_file();
  expect_value(test_bed.get_simulation().run_task(
                   test_bed.get_client().set_attributes(inode_id, {.size = 3 * kChunkSize})),
               "truncate");
  return inode_id;
}

std::string make_large_acl(std::uint32_t user_count) {
  Acl acl{{ACL_USER_OBJ, R_OK}};
  for (std::uint32_t uid = 1; uid <= user_count; ++uid) acl.push_back({ACL_USER, R_OK, uid});
  acl.insert(acl.end(), {{ACL_GROUP_OBJ, R_OK}, {ACL_MASK, R_OK}, {ACL_OTHER, R_OK}});
  return encode_acl(acl);
}

// When a write returns, every watcher has the new size or knows that its watch has expired.
void run_cut_off_watcher(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  if (simulation.get_seed() / 4 % 2 == 0)
    expect_value(simulation.run_task(test_bed.get_client().set_attributes(inode_id, {.size = 0})),
                 "truncate");
  std::vector<ModelCache*> caches(simulation.get_random().choose_value({2, 10}));
  for (std::size_t index = 0; index < caches.size(); ++index) {
    caches[index] = &ModelCache::create(test_bed.connect_client(fmt::format("watcher{}", index)), inode_id);
    expect_value(simulation.run_task(caches[index]->start_watch()), "watch");
  }
  simulation.run_for(simulation.get_random().choose_value<Duration>({0s, 5s}));
  simulation.get_network().isolate(fmt::format("watcher{}", caches.size() - 1));
  move_file_authority(test_bed, inode_id);
  std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
  for (std::uint64_t size = 1; size <= 5; ++size) {
    write_content(test_bed, *file, size - 1, "x");
    for (const ModelCache* cache : caches)
      expect_true(cache->find_cached_size().value_or(size) == size,
                  "a watcher has an outdated size after write {}", size);
    if (size == 3) simulation.get_network().heal();
  }
  for (ModelCache* cache : caches) {
    cache->stop_watch();
    cache->close_file();
  }
  file.reset();
  test_bed.verify_convergence();
}

// A read-only mapping of one byte, whose loads send no request while the page is cached.
class ModelMapping final : public FileCache {
 public:
  ModelMapping(const ClientConnection& connection, InodeId inode_id, std::uint64_t offset)
      : client_(connection.client),
        loop_(connection.machine.get_process().get_loop()),
        inode_id_(inode_id),
        offset_(offset),
        file_(client_.open_file(inode_id)),
        lease_(client_.get_page_lease(inode_id)) {}

  static Task<Result<char>> load_byte(std::shared_ptr<ModelMapping> self) {
    if (self->loop_.now() >= self->expiry_time_) self->page_.reset();
    while (!self->page_) {
      SHOAL_CO_TRY(co_await self->client_.get_watches().start_watch(self->inode_id_, self, {}));
      SHOAL_CO_TRY(co_await self->fill_page());
    }
    co_return *self->page_;
  }

  // Only a recall or an expiry removes the page, so a load also detects a missing recall after the write.
  void add_attributes(const Attributes& /*attributes*/) override {}
  Task<> wait_until_applied() override { co_return; }
  [[nodiscard]] bool has_unapplied_attributes() const override { return false; }
  void add_content(std::uint64_t /*version*/, Bytes /*content*/) override {}
  void extend_watch(MonotonicTime expiry_time) override {
    if (loop_.now() < std::exchange(expiry_time_, expiry_time)) return;
    page_.reset();
    ++expiry_count_;
  }
  Task<> remove_pages(PageRanges /*pages*/) override {
    while (is_filling_) co_await sleep_for(loop_, 1ms);
    page_.reset();
  }

 private:
  Task<Status> fill_page() {
    SHOAL_CO_ASSIGN(const PageLease::Pin pin,
                    co_await lease_->pin_read_only_fill(get_pages(offset_, 1), /*needs_lease=*/false));
    const std::uint64_t expiry_count = expiry_count_;
    is_filling_ = true;
    const Result<Bytes> content = co_await file_->read_pages(offset_, 1);
    is_filling_ = false;
    if (content && expiry_count == expiry_count_ && loop_.now() < expiry_time_) page_ = content->view()[0];
    co_return to_status(content);
  }

  Client& client_;
  EventLoop& loop_;
  InodeId inode_id_;
  std::uint64_t offset_;
  std::unique_ptr<OpenFile> file_;
  std::shared_ptr<PageLease> lease_;
  MonotonicTime expiry_time_;
  std::uint64_t expiry_count_ = 0;
  std::optional<char> page_;
  bool is_filling_ = false;
};

// One byte of a file, which a writer increments and several mappings load.
struct MappedCounter {
  InodeId inode_id = 0;
  std::uint64_t offset = 0;
  char greatest_seen_value = 0;
  std::size_t finished_mapping_count = 0;
};

Task<> load_until_value(ClientConnection connection, MappedCounter& counter, char last_value) {
  const auto mapping = std::make_shared<ModelMapping>(connection, counter.inode_id, counter.offset);
  EventLoop& loop = connection.machine.get_process().get_loop();
  for (char value = 0; value != last_value;) {
    co_await sleep_for(loop, generate_jitter(loop, 10ms));
    const char min_value = counter.greatest_seen_value;
    const Result<char> loaded = co_await ModelMapping::load_byte(mapping);
    if (loaded.code() == ErrorCode::kTimeout) continue;
    value = expect_value(loaded, "load");
    expect_true(value >= min_value, "a load gave {} after a read had given {}", int{value}, int{min_value});
    counter.greatest_seen_value = std::max(counter.greatest_seen_value, value);
  }
  connection.client.get_watches().stop_watch(counter.inode_id);
  ++counter.finished_mapping_count;
}

// No load is older than a completed load or write, while a mapping is cut off and the file's leader changes.
// By the seed, the byte is in the first chunk or a later one, and the watches are short, long or leases.
void run_loads_beside_writes(Simulation& simulation) {
  constexpr char kLastValue = 60;
  const std::uint64_t watch_type = simulation.get_seed() % 3;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3), kNoWorkers);
  const Location location = test_bed.find_name_on_set(kRootInodeId, 1);
  MappedCounter counter{
      .inode_id =
          expect_value(simulation.run_task(test_bed.get_client().create(location, {})), "create").inode_id,
      .offset = kPageOffsets[simulation.get_seed() / 4 % 2]};
  write_content(test_bed, *test_bed.get_client().open_file(counter.inode_id), counter.offset, {'\0'});
  const std::size_t mapping_count = watch_type == 2 ? 12 : 3;
  std::vector<ClientConnection> connections;
  while (connections.size() < mapping_count)
    connections.push_back(test_bed.connect_client(fmt::format("mapper{}", connections.size())));
  for (int round = 0; watch_type == 2 && round < 4; ++round) {
    for (const ClientConnection& connection : connections)
      expect_value(simulation.run_task(connection.client.get_attributes(counter.inode_id)), "get_attributes");
    simulation.run_for(2s);
  }
  const ClientConnection writer = test_bed.connect_client("writer");
  for (const ClientConnection& connection : connections)
    connection.machine.get_process().spawn(load_until_value(connection, counter, kLastValue));
  simulation.run_for(watch_type == 0 ? Duration(300ms) : Duration(5s));
  const std::unique_ptr<OpenFile> file = writer.client.open_file(counter.inode_id);
  for (char value = 1; value <= kLastValue; ++value) {
    if (value == kLastValue / 3) {
      simulation.run_for(200ms);
      simulation.get_network().isolate("mapper0");
      move_file_authority(test_bed, counter.inode_id);
    }
    write_content(test_bed, *file, counter.offset, {value});
    counter.greatest_seen_value = value;
    if (value == kLastValue / 2) simulation.get_network().heal();
  }
  expect_true(simulation.run_until([&] { return counter.finished_mapping_count == mapping_count; }, 2min),
              "a mapping never loaded the last value");
}

// A popular file's owner gets no request for its open handles. They still see each change, and keep the file.
void run_leased_watchers(Simulation& simulation) {
  constexpr std::size_t kWatcherCount = 12;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3), kNoWorkers);
  const Location location = test_bed.find_name_on_set(kRootInodeId, 1);
  const InodeId inode_id =
      expect_value(simulation.run_task(test_bed.get_client().create(location, {.content = Bytes("x")})),
                   "create")
          .inode_id;
  std::vector<ClientConnection> connections;
  std::vector<ModelCache*> caches;
  for (std::size_t index = 0; index < kWatcherCount; ++index) {
    connections.push_back(test_bed.connect_client(fmt::format("watcher{}", index)));
    caches.push_back(&ModelCache::create(connections.back(), inode_id));
  }
  for (int round = 0; round < 4; ++round) {
    for (const ClientConnection& connection : connections)
      expect_value(simulation.run_task(connection.client.get_attributes(inode_id)), "get_attributes");
    simulation.run_for(2s);
  }
  const auto expect_no_watch = [](const SetPacket& packet) {
    expect_true(!packet.request.has_watch_interest(), "the owner of a popular file got a watch request");
    return 0s;
  };
  const auto verify_idle_owner = [&] {
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
      expect_true(!packet.request.has_renew_handles(), "the owner of a popular file got a renewal");
      return expect_no_watch(packet);
    });
    simulation.run_for(45s);
    for (const ModelCache* cache : caches)
      expect_true(cache->find_cached_size().has_value(), "a watch has expired");
  };
  {
    const SetTraffic traffic(simulation, expect_no_watch);
    for (ModelCache* cache : caches) expect_value(simulation.run_task(cache->start_watch()), "watch");
  }
  verify_idle_owner();
  const auto extend_file = [&](std::initializer_list<std::uint64_t> sizes) {
    const std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
    for (const std::uint64_t size : sizes) {
      write_content(test_bed, *file, size - 1, "x");
      for (const ModelCache* cache : caches)
        expect_true(cache->find_cached_size().value_or(size) == size,
                    "a watcher has an outdated size after write {}", size);
    }
  };
  extend_file({2, 3});
  simulation.run_for(30s);
  verify_idle_owner();
  // The proxies lease the file again while the write still waits for this watcher.
  caches.back()->delay_growth(5 * kLongWatchTerm);
  extend_file({4});
  caches.back()->delay_growth(0s);
  simulation.run_for(1min);
  verify_idle_owner();
  simulation.get_network().isolate("watcher0");
  move_file_authority(test_bed, inode_id);
  extend_file({5, 6, 7});
  simulation.get_network().heal();
  simulation.run_for(30s);
  expect_value(simulation.run_task(test_bed.get_client().unlink(location)), "unlink");
  simulation.run_for(3 * kOrphanGracePeriod);
  for (ModelCache* cache : caches) {
    expect_true(expect_value(simulation.run_task(cache->get_file().read(0, 10)), "read").view() == "xxxxxxx",
                "an unlinked file has lost its content");
    cache->stop_watch();
    cache->close_file();
  }
  test_bed.verify_convergence();
}

// A leader that takes over between a create and its first write waits for the watchers of the new file.
void run_handover_during_publish(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const ClientConnection watcher = test_bed.connect_client("watcher");
  const InodeId inode_id = test_bed.create_unrecorded_file();
  ModelCache& cache = ModelCache::create(watcher, inode_id);
  expect_value(simulation.run_task(cache.start_watch()), "first watch");
  cache.stop_watch();
  expect_value(simulation.run_task(cache.start_watch()), "second watch");
  simulation.run_for(50ms);
  simulation.get_network().isolate("watcher");
  Node& leader = *cluster.find_leader(1);
  Cluster::stop_node(leader, [] {});
  simulation.run_until([&] { return cluster.find_leader(1) != nullptr && cluster.find_leader(1) != &leader; },
                       1min);
  write_content(test_bed, *test_bed.get_client().open_file(inode_id), 0, "x");
  expect_true(cache.find_cached_size().value_or(1) == 1, "a watcher has an outdated size of a new file");
  simulation.get_network().heal();
  simulation.run_until([&] { return !leader.machine.is_running(); }, 1min);
  cluster.start_all_nodes();
  cache.stop_watch();
  cache.close_file();
  test_bed.verify_convergence();
}

// A watcher that keeps renewing takes several terms to apply a change, and the write waits for it.
void run_slow_watcher(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
  write_content(test_bed, *file, 0, "x");
  ModelCache& cache = ModelCache::create(test_bed.connect_client("watcher"), inode_id);
  expect_value(simulation.run_task(cache.start_watch()), "watch");
  cache.delay_growth(3 * kLongWatchTerm);
  simulation.run_for(simulation.get_seed() / 4 % 2 == 0 ? 0s : 5s);
  move_file_authority(test_bed, inode_id);
  for (const std::uint64_t size : {2, 3}) {
    write_content(test_bed, *file, size - 1, "x");
    // A watch that has lapsed during the move leaves the cache empty, which the model does not represent.
    expect_true(cache.find_cached_size().value_or(size) == size || (size == 2 && cache.has_watch_lapsed()),
                "a watcher has an outdated size after write {}", size);
    simulation.run_for(4 * kLongWatchTerm);
  }
  cache.stop_watch();
  cache.close_file();
  file.reset();
  test_bed.verify_convergence();
}

// A large ACL causes no separate renewal, and the cache still gets it with all attributes.
void run_watch_with_large_acl(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  ModelCache& cache = ModelCache::create(test_bed.connect_client("watcher"), inode_id);
  expect_value(simulation.run_task(cache.start_watch()), "watch");
  for (const std::uint32_t user_count : {100, 200}) {
    const std::string acl = make_large_acl(user_count);
    expect_value(simulation.run_task(test_bed.get_client().set_attributes(inode_id, {.access_acl = acl})),
                 "setting the ACL");
    simulation.run_for(10s);
    const SetTraffic traffic(simulation, [](const SetPacket& packet) {
      expect_true(!packet.is_request(pb::SetRequest::kReadChunk), "a watch was renewed separately");
      return 0s;
    });
    simulation.run_for(10s);
    expect_true(cache.find_cached_size() && cache.get_access_acl() == acl, "the cache lacks the current ACL");
  }
}

// Scattered reads by another client never end the lease of a mapping, which would write back all its pages.
void run_scattered_recalls(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = create_sparse_file(test_bed);
  ModelCache& cache = ModelCache::create(test_bed.connect_client("mapper"), inode_id);
  expect_value(simulation.run_task(cache.increment_byte(0)), "store");
  const std::uint64_t lease_id = cache.get_lease().get_id();
  const std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
  for (int index = 1; index < kMaxPageBoundCount + 64; index += 2)
    expect_value(simulation.run_task(file->read(index * kLeasedPageSize, 1)), "read");
  expect_true(cache.get_lease().get_id() == lease_id, "the mapper's page lease has ended");
  expect_true(read_content(test_bed, inode_id, 0, 1) == "\1", "a store was lost");
}

// A request for more pages times out. The modified pages that the lease holds are still saved.
void run_page_request_timeout(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = create_sparse_file(test_bed);
  ModelCache& cache = ModelCache::create(test_bed.connect_client("mapper"), inode_id);
  expect_value(simulation.run_task(cache.increment_byte(0)), "store");
  read_content(test_bed, inode_id, kPageOffsets[1], 1);
  simulation.run_for(5s);
  simulation.get_network().isolate("mapper");
  expect_code(simulation.run_task(cache.increment_byte(kPageOffsets[1]), 1h), ErrorCode::kTimeout, "store");
  expect_true(contains(cache.get_lease().get_held_pages(), get_pages(0, 1)),
              "a timeout has discarded a modified page");
  simulation.get_network().heal();
  simulation.run_for(30s);
  expect_true(read_content(test_bed, inode_id, 0, 1) == "\1", "a store was lost");
}

// A notification overtakes the reply to a create, and many other writes follow before that reply.
void run_overtaken_creation_watch(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = create_sparse_file(test_bed);
  const ClientConnection creator = test_bed.connect_client("creator");
  ModelCache& cache = ModelCache::create(creator, inode_id);
  FileWatches& watches = creator.client.get_watches();
  watches.enable_creation_watches();
  const MonotonicTime send_time = cache.get_loop().now();
  pb::SetRequest create;
  create.mutable_execute()->add_steps()->mutable_create_entry()->mutable_inode()->set_mode(S_IFREG);
  const FileWatches::Interest interest = watches.add_interest(create);
  pb::Recall change;
  change.set_inode_id(inode_id);
  watches.handle_change(change);
  for (InodeId other_id = inode_id + 1; other_id < inode_id + 100'000; ++other_id) {
    pb::SetRequest write;
    write.mutable_write_inode()->set_inode_id(other_id);
    watches.add_interest(write);
  }
  pb::Outcome creation;
  creation.set_watch_epoch(1);
  creation.mutable_attributes()->set_inode_id(inode_id);
  watches.record_reply(interest, creation, send_time);
  expect_value(simulation.run_task(cache.start_watch()), "watch");
  expect_true(cache.find_cached_size() == 3 * kChunkSize, "the creator uses a watch that has ended");
}

// Three clients store to the same bytes. A fourth writes beside them and appends, without a cache.
void run_contended_pages(Simulation& simulation) {
  constexpr char kRoundCount = 40;
  constexpr int kMapperCount = 3;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = create_sparse_file(test_bed);
  const auto run_rounds = [](ModelCache& cache, bool is_mapper) -> Task<Status> {
    for (char round = 1; round <= kRoundCount; ++round) {
      const Bytes content(std::string(1, round));
      for (const std::uint64_t offset : kPageOffsets) {
        Task<Status> change =
            is_mapper ? cache.increment_byte(offset) : cache.get_file().write(offset + 1, content);
        SHOAL_CO_TRY(co_await change);
      }
      co_await sleep_for(cache.get_loop(), generate_jitter(cache.get_loop(), round % 8 == 0 ? 2s : 10ms));
      if (is_mapper) continue;
      for (const std::uint64_t offset : kPageOffsets) {
        SHOAL_CO_ASSIGN(const Bytes actual, co_await cache.get_file().read(offset + 1, 1));
        if (actual.view() != content.view()) co_return Error{ErrorCode::kIo, "a writeback replaced a write"};
      }
      SHOAL_CO_TRY(co_await cache.get_file().append(content));
    }
    cache.get_lease().request_end();
    while (cache.get_lease().get_id() != 0) co_await sleep_for(cache.get_loop(), 10ms);
    cache.close_file();
    co_return cache.get_writeback_status();
  };
  std::vector<Status> results;
  const auto record_result = [&results](Task<Status> task) -> Task<> { results.push_back(co_await task); };
  for (int index = 0; index <= kMapperCount; ++index) {
    const ClientConnection connection = test_bed.connect_client(fmt::format("mapper{}", index));
    connection.machine.get_process().spawn(
        record_result(run_rounds(ModelCache::create(connection, inode_id), index > 0)));
  }
  simulation.run_for(100ms);
  move_file_authority(test_bed, inode_id);
  expect_true(simulation.run_until([&] { return results.size() > kMapperCount; }, 4min),
              "a client got no pages");
  for (const Status& result : results) expect_value(result, "using contended pages");
  for (const std::uint64_t offset : kPageOffsets) {
    expect_true(
        read_content(test_bed, inode_id, offset, 2) == std::string{kMapperCount * kRoundCount, kRoundCount},
        "a store or write at offset {} was lost", offset);
  }
  expect_true(read_content(test_bed, inode_id, 3 * kChunkSize, kChunkSize).size() == kRoundCount,
              "an append was lost or repeated");
  test_bed.verify_convergence();
}

// The holder of a modified page is fenced, and its writeback is refused.
void run_cut_off_mapper(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = create_sparse_file(test_bed);
  const std::uint64_t offset = kPageOffsets[simulation.get_seed() / 4 % 2];
  const ClientConnection holder = test_bed.connect_client("holder");
  ModelCache& cache = ModelCache::create(holder, inode_id);
  expect_value(simulation.run_task(cache.increment_byte(offset)), "store");
  simulation.get_network().isolate("holder");
  holder.machine.get_process().spawn(cache.remove_pages(PageRanges(get_pages(0))));
  move_file_authority(test_bed, inode_id);
  write_content(test_bed, *test_bed.get_client().open_file(inode_id), offset, "synced");
  simulation.get_network().heal();
  simulation.run_for(30s);
  expect_true(read_content(test_bed, inode_id, offset, 6) == "synced",
              "a fenced writeback replaced synced data");
  expect_code(cache.get_writeback_status(), ErrorCode::kLockExpired, "writeback");
  expect_value(simulation.run_task(cache.increment_byte(offset)), "store under a new lease");
  expect_true(read_content(test_bed, inode_id, offset, 6) == "tynced", "a read missed a store");
  cache.get_lease().request_end();
  cache.close_file();
  test_bed.verify_convergence();
}

// A fence counts as a loss for those who shared the pages, until the holder reports that it has lost no
// store.
void run_store_loss_after_fence(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = create_sparse_file(test_bed);
  const bool loses_store = simulation.get_seed() / 4 % 2 == 0;
  ModelCache& survivor = ModelCache::create(test_bed.connect_client("survivor"), inode_id);
  ModelCache& holder = ModelCache::create(test_bed.connect_client("holder"), inode_id);
  ModelCache& successor = ModelCache::create(test_bed.connect_client("successor"), inode_id);
  const auto has_shared_loss = [&](ModelCache& cache) {
    expect_value(simulation.run_task(cache.get_file().read(0, 1)), "read");
    return cache.get_lease().get_loss_timestamp(get_pages(0, 1)) >= cache.get_lease().get_start_timestamp();
  };
  expect_value(simulation.run_task(survivor.increment_byte(0)), "first store");
  expect_value(simulation.run_task(holder.increment_byte(0)), "second store");
  if (!loses_store) simulation.run_task(holder.remove_pages(PageRanges(get_pages(0))));
  simulation.get_network().isolate("holder");
  expect_value(simulation.run_task(successor.increment_byte(0)), "store after the fence");
  move_file_authority(test_bed, inode_id);
  expect_true(has_shared_loss(survivor), "a client that shared the page missed the fence");
  expect_true(!has_shared_loss(successor), "a client that started after the partition sees a loss");
  simulation.get_network().heal();
  simulation.run_for(30s);
  expect_true(has_shared_loss(survivor) == loses_store,
              "wrong loss after the holder's return: loses_store={}", loses_store);
}

// Fences affect the pages of their leases and no others. A failed writeback affects every page.
void run_pages_of_fenced_leases(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = create_sparse_file(test_bed);
  const auto start_holder = [&](const std::string& name, std::uint64_t page_index) -> ModelCache& {
    ModelCache& cache = ModelCache::create(test_bed.connect_client(name), inode_id);
    expect_value(simulation.run_task(cache.increment_byte(page_index * kLeasedPageSize)), "first store");
    return cache;
  };
  ModelCache& survivor = start_holder("survivor", 0);
  const auto is_page_lost = [&](std::uint64_t page_index) {
    const PageRange page = get_pages(page_index * kLeasedPageSize, 1);
    expect_value(simulation.run_task(survivor.get_file().read(page.lower(), 1)), "read");
    return survivor.get_lease().get_loss_timestamp(page) >= survivor.get_lease().get_start_timestamp();
  };
  ModelCache& writer = start_holder("writer", 1);
  // This lease has more ranges than the record of a loss.
  constexpr std::uint64_t kPageCount = 100;
  ModelCache& scattered = start_holder("scattered", 6);
  for (std::uint64_t index = 8; index < kPageCount; index += 2)
    expect_value(simulation.run_task(scattered.increment_byte(index * kLeasedPageSize)), "store");
  for (std::uint64_t index = 2; index < 5; ++index) {
    const std::string name = fmt::format("holder-{}", index);
    start_holder(name, index);
    simulation.get_network().isolate(name);
    expect_true(is_page_lost(index), "the fenced lease's page is not lost: index={}", index);
  }
  move_file_authority(test_bed, inode_id);
  for (const std::uint64_t index : {2, 3, 4})
    expect_true(is_page_lost(index), "a later fence has removed a loss: index={}", index);
  expect_true(!is_page_lost(0) && !is_page_lost(5), "a page that no fenced lease held is lost");
  writer.get_lease().record_failed_writeback();
  expect_true(is_page_lost(1), "the page of a failed writeback is not lost");
  const Timestamp earlier_loss_timestamp = survivor.get_lease().get_loss_timestamp(get_pages(0));
  expect_value(simulation.run_task(scattered.increment_byte(kPageCount * kLeasedPageSize)), "last store");
  simulation.get_network().isolate("scattered");
  for (std::uint64_t index = 6; index <= kPageCount; index += 2) {
    const PageRange page = get_pages(index * kLeasedPageSize, 1);
    expect_true(is_page_lost(index) && survivor.get_lease().get_loss_timestamp(page) > earlier_loss_timestamp,
                "the last fence has omitted a page of its lease: index={}", index);
  }
}

// A change that is sent under a fenced lease takes effect once, under a new one.
void run_change_under_fenced_lease(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = create_sparse_file(test_bed);
  const ClientConnection holder = test_bed.connect_client("holder");
  ModelCache& cache = ModelCache::create(holder, inode_id);
  const auto run_fenced_change = [&]<typename T>(Task<T> change,
                                                 pb::SetRequest::OperationCase delayed_operation) {
    expect_value(simulation.run_task(cache.increment_byte(0)), "store");
    simulation.run_task(cache.remove_pages(PageRanges(get_pages(0))));
    bool is_fenced = false;
    bool is_finished = false;
    const std::uint64_t lease_id = cache.get_lease().get_id();
    bool is_change_sent = false;
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) -> std::optional<Duration> {
      if (packet.request.page_lease_id() != lease_id) return 0s;
      is_change_sent |= is_fenced && packet.is_request(delayed_operation);
      if (!is_change_sent &&
          (packet.is_request(delayed_operation) || packet.is_request(pb::SetRequest::kRenewPageLease)))
        return std::nullopt;
      return 0s;
    });
    const auto run_change = [&]() -> Task<> {
      expect_value(co_await change, "change under a fenced lease");
      is_finished = true;
    };
    holder.machine.get_process().spawn(run_change());
    read_content(test_bed, inode_id, 0, 1);
    is_fenced = true;
    expect_true(simulation.run_until([&] { return is_finished; }, 1min), "the change did not finish");
  };
  OpenFile& file = cache.get_file();
  run_fenced_change(file.write(3 * kChunkSize - 2, Bytes("ab")), pb::SetRequest::kWriteInode);
  run_fenced_change(file.append(Bytes("c")), pb::SetRequest::kAppend);
  run_fenced_change(holder.client.set_attributes(inode_id, {.size = 3 * kChunkSize + 2}),
                    pb::SetRequest::kSetAttributes);
  expect_true(read_content(test_bed, inode_id, 3 * kChunkSize - 2, 8) == std::string{'a', 'b', 'c', '\0'},
              "a change was lost or repeated");
}

// Of the appends that expect one size, exactly one succeeds.
void run_conditional_appends(Simulation& simulation) {
  constexpr std::size_t kRecordCount = 12;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const std::size_t record_size = simulation.get_seed() / 4 % 2 == 0 ? 16 : kChunkSize / 7;
  std::array<std::string, kRecordCount> successful_writers;
  std::size_t finished_count = 0;
  const auto append_records = [&](Client& client, char letter) -> Task<> {
    const std::unique_ptr<OpenFile> file = client.open_file(inode_id);
    for (std::size_t index = 0; index < kRecordCount; ++index) {
      const Status status =
          co_await file->append_if_size_equals(index * record_size, Bytes(std::string(record_size, letter)));
      if (status) {
        successful_writers[index] += letter;
      } else {
        expect_code(status, ErrorCode::kBusy, "append");
      }
    }
    ++finished_count;
  };
  const std::array connections{test_bed.connect_client("a"), test_bed.connect_client("b"),
                               test_bed.connect_client("c")};
  for (char letter = 'a'; const ClientConnection& connection : connections)
    connection.machine.get_process().spawn(append_records(connection.client, letter++));
  move_file_authority(test_bed, inode_id);
  expect_true(simulation.run_until([&] { return finished_count == 3; }, 5min), "the appends did not finish");
  for (std::size_t index = 0; index < kRecordCount; ++index) {
    const std::string& writers = successful_writers[index];
    expect_true(writers.size() == 1 && read_content(test_bed, inode_id, index * record_size, record_size) ==
                                           std::string(record_size, writers[0]),
                "record {} does not match its successful writers '{}'", index, writers);
  }
  test_bed.verify_convergence();
}

// A write returns only after a watcher has its size, also if the watcher first needs the written page.
void run_deferred_watcher(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
  write_content(test_bed, *file, 0, "x");
  ModelCache& cache = ModelCache::create(test_bed.connect_client("mapper"), inode_id);
  expect_value(simulation.run_task(cache.start_watch()), "watch");
  expect_value(simulation.run_task(cache.increment_byte(0)), "store");
  cache.defer_growth();
  for (std::uint64_t size = 2; size <= 8; ++size) {
    if (size == 5) move_file_authority(test_bed, inode_id);
    write_content(test_bed, *file, size - 1, "x");
    expect_true(cache.find_cached_size().value_or(size) == size,
                "a watcher has an outdated size after write {}", size);
  }
  cache.stop_watch();
  cache.get_lease().request_end();
  cache.close_file();
  file.reset();
  test_bed.verify_convergence();
}

// The writer is cut off from the set for longer than its deadlock timeout, while a watcher defers its write.
void run_outage_beside_deferred_watcher(Simulation& simulation) {
  constexpr Duration kOutageDuration = 20s;  // The next attempt follows after about 21 s.
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const std::unique_ptr<OpenFile> file = test_bed.connect_client("writer").client.open_file(inode_id);
  ModelCache& cache = ModelCache::create(test_bed.connect_client("watcher"), inode_id);
  expect_value(simulation.run_task(cache.start_watch()), "watch");
  cache.defer_growth(kOutageDuration + 3s);
  std::optional<MonotonicTime> outage_end_time;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) -> std::optional<Duration> {
    if (packet.request.change_page_lease().action() != pb::ChangePageLease::NOTIFY_WATCHERS) return 0s;
    const MonotonicTime now = cache.get_loop().now();
    if (!outage_end_time) outage_end_time = now + kOutageDuration;
    if (now < *outage_end_time) return std::nullopt;
    return 0s;
  });
  write_content(test_bed, *file, 0, "x");
  expect_true(outage_end_time.has_value(), "the watcher has not deferred the write");
  expect_true(cache.find_cached_size().value_or(1) == 1, "the watcher has an outdated size");
}

// Processes that open a file at the same time share one request, and none returns before the grant.
void run_concurrent_opens(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = create_sparse_file(test_bed);
  ModelCache& cache = ModelCache::create(test_bed.connect_client("reader"), inode_id);
  const auto open_file = [&]() -> Task<bool> {
    expect_value(co_await cache.start_watch(), "watch");
    co_return cache.find_cached_size() == 3 * kChunkSize;
  };
  constexpr std::size_t kOpenCount = 16;
  std::vector<Task<bool>> opens;
  while (opens.size() < kOpenCount) opens.push_back(open_file());
  std::size_t request_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    if (packet.is_request(pb::SetRequest::kReadChunk)) ++request_count;
    return std::optional<Duration>(0s);
  });
  for (const bool has_size : simulation.run_task(await_all(cache.get_loop(), std::move(opens))))
    expect_true(has_size, "start_watch returned without a valid watch");
  // The client may ask each replica before it finds the leader.
  expect_true(request_count <= 3, "{} concurrent opens sent {} requests", kOpenCount, request_count);
}

const DirectedScenarios kScenarios{{"concurrent-opens", run_concurrent_opens},
                                   {"cut-off-watcher", run_cut_off_watcher},
                                   {"loads-beside-writes", run_loads_beside_writes},
                                   {"leased-watchers", run_leased_watchers},
                                   {"deferred-watcher", run_deferred_watcher},
                                   {"outage-beside-deferred-watcher", run_outage_beside_deferred_watcher},
                                   {"handover-during-publish", run_handover_during_publish},
                                   {"slow-watcher", run_slow_watcher},
                                   {"watch-with-large-acl", run_watch_with_large_acl},
                                   {"scattered-recalls", run_scattered_recalls},
                                   {"page-request-timeout", run_page_request_timeout},
                                   {"overtaken-creation-watch", run_overtaken_creation_watch},
                                   {"conditional-appends", run_conditional_appends},
                                   {"contended-pages", run_contended_pages},
                                   {"store-loss-after-fence", run_store_loss_after_fence},
                                   {"pages-of-fenced-leases", run_pages_of_fenced_leases},
                                   {"change-under-fenced-lease", run_change_under_fenced_lease},
                                   {"cut-off-mapper", run_cut_off_mapper}};

}  // namespace
}  // namespace shoal::simulation
