#include "simulator/simulated_disk.h"

#include <cerrno>
#include <set>

#include "base/runtime/local_file.h"

namespace shoal::simulator {

class SimulatedDisk::OpenFile final : public File {
 public:
  OpenFile(SimulatedDisk& disk, std::string path, std::shared_ptr<DiskImage::Node> node, bool is_direct)
      : disk_(disk), path_(std::move(path)), node_(std::move(node)), is_direct_(is_direct) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<char> output) override {
    check_alignment(offset, output);
    if (node_->is_unreadable) return make_read_error(path_, EIO);
    return node_->content.read(offset, output);
  }
  Status write(std::uint64_t offset, std::string_view content) override {
    check_alignment(offset, content);
    SHOAL_TRY(check_space(offset, content.size()));
    mutate_content().write(offset, content);
    return {};
  }
  Status sync() override {
    if (std::exchange(disk_.conditions_.fail_next_sync, false)) {
      mutate_content().lose_power(PowerLossMode::kRandom, disk_.scheduler_.get_random());
      return make_system_error(EIO, "injected sync failure: " + path_);
    }
    mutate_content().sync();
    return {};
  }
  Status truncate(std::uint64_t size) override {
    mutate_content().truncate(size);
    return {};
  }
  Status allocate(std::uint64_t size) override {
    SHOAL_TRY(check_space(0, size));
    mutate_content().allocate(size);
    return {};
  }
  Status punch_hole(std::uint64_t offset, std::uint64_t length) override {
    mutate_content().punch_hole(offset, length);
    return {};
  }
  void prefetch(std::uint64_t /*offset*/, std::uint64_t /*length*/) override {}
  Result<std::uint64_t> get_size() override { return node_->content.get_size(); }
  Result<std::uint64_t> get_identity() override { return node_->identity; }

 private:
  FileContent& mutate_content() {
    disk_.count_mutation();
    return node_->content;
  }
  void check_alignment(std::uint64_t offset, std::span<const char> buffer) const {
    const auto address = reinterpret_cast<std::uintptr_t>(buffer.data());
    SHOAL_CHECK(!is_direct_ || (offset | buffer.size() | address) % kDiskBlockSize == 0,
                "unaligned direct I/O: path={} offset={} length={} address={:#x}", path_, offset,
                buffer.size(), address);
  }
  Status check_space(std::uint64_t offset, std::uint64_t length) const {
    const std::uint64_t required_bytes = node_->content.count_unallocated_bytes(offset, length);
    if (required_bytes == 0 || required_bytes <= disk_.get_space()->available_bytes) return {};
    return make_system_error(ENOSPC, path_);
  }

  SimulatedDisk& disk_;
  std::string path_;
  std::shared_ptr<DiskImage::Node> node_;
  bool is_direct_;
};

class SimulatedDisk::OpenIndex final : public Index {
 public:
  OpenIndex(SimulatedDisk& disk, std::shared_ptr<Index> index) : disk_(disk), index_(std::move(index)) {}

  Result<std::optional<std::string>> get(std::string_view key) override {
    if (disk_.conditions_.is_index_cold && cached_keys_.emplace(key).second && !disk_.is_in_job_)
      ++disk_.conditions_.blocking_index_read_count;
    return index_->get(key);
  }
  Result<std::optional<std::string>> get_cached(std::string_view key) override {
    if (disk_.conditions_.is_index_cold && !cached_keys_.contains(key)) return ErrorCode::kWouldBlock;
    return index_->get(key);
  }
  [[nodiscard]] std::uint64_t get_miss_count() const override { return cached_keys_.size(); }
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    return index_->scan(begin, end, visitor);
  }
  Status write(std::span<const IndexWrite> batch) override { return index_->write(batch); }
  Status flush() override {
    disk_.count_mutation();
    return index_->flush();
  }
  std::shared_ptr<IndexReader> create_snapshot() override { return index_->create_snapshot(); }

 private:
  SimulatedDisk& disk_;
  std::shared_ptr<Index> index_;
  std::set<std::string, std::less<>> cached_keys_;
};

void SimulatedDisk::submit(DiskQueue queue, Callback work, Callback on_complete) {
  if (loop_.is_stopped()) return;
  const std::uint64_t job_id = ++last_job_id_;
  jobs_.emplace(job_id, Job{std::move(work), std::move(on_complete)});
  const Duration now = scheduler_.now();
  const Duration start_time = queue == DiskQueue::kRead ? now : std::max(now, idle_times_[queue]);
  const Duration end_time = idle_times_[queue] = start_time + generate_latency();
  const Duration work_time = scheduler_.get_random().generate_duration(start_time, end_time);
  scheduler_.schedule(work_time - now, [this, job_id] { run_job(job_id); });
  scheduler_.schedule(end_time - now, [this, job_id] {
    if (loop_.is_stopped()) return;
    loop_.post([job = std::move(jobs_.extract(job_id).mapped())]() mutable {
      if (job.on_complete) job.on_complete();
    });
  });
}

void SimulatedDisk::submit_synced_write(SyncedWrite write, StatusCallback on_complete) {
  const auto status = std::make_shared<Status>();
  submit(
      DiskQueue::kLog, [status, write = std::move(write)] { *status = write_and_sync(write); },
      [status, on_complete = std::move(on_complete)]() mutable { on_complete(*status); });
}

Duration SimulatedDisk::generate_latency() {
  Random& random = scheduler_.get_random();
  const bool is_stalled = random.generate_bool(conditions_.stall_probability);
  return random.generate_duration(conditions_.min_latency,
                                  conditions_.max_latency + (is_stalled ? conditions_.max_stall : 0s));
}

void SimulatedDisk::run_job(std::uint64_t job_id) {
  if (loop_.is_stopped()) return;
  is_in_job_ = true;
  jobs_.at(job_id).work();
  is_in_job_ = false;
  if (!interrupted_image_) return;
  image_ = *std::exchange(interrupted_image_, std::nullopt);
  std::exchange(on_interrupt_, nullptr)();
}

void SimulatedDisk::interrupt_job(std::uint64_t mutation_count, Callback on_interrupt) {
  mutations_until_interrupt_ = mutation_count;
  on_interrupt_ = std::move(on_interrupt);
}

void SimulatedDisk::count_mutation() {
  if (!is_in_job_ || !on_interrupt_ || interrupted_image_) return;
  if (mutations_until_interrupt_-- == 0) interrupted_image_ = image_.clone();
}

void SimulatedDisk::destroy_jobs() { std::exchange(jobs_, {}); }

Result<std::shared_ptr<DiskImage::Node>> SimulatedDisk::create_node(const std::string& path,
                                                                    bool is_directory) {
  if (!image_.has_directory(DiskImage::get_parent_path(path))) return make_system_error(ENOENT, path);
  count_mutation();
  auto node = std::make_shared<DiskImage::Node>();
  node->is_directory = is_directory;
  node->identity = scheduler_.get_random().generate();
  image_.change_entries({{path, node}});
  return node;
}

Result<std::shared_ptr<File>> SimulatedDisk::open_file(const std::string& path, OpenOptions options) {
  const std::string normal_path = DiskImage::normalize_path(path);
  if (image_.has_directory(normal_path)) return make_system_error(EISDIR, path);
  std::shared_ptr<DiskImage::Node> node = image_.find_node(normal_path);
  if (!node) {
    if (!options.create) return make_system_error(ENOENT, path);
    SHOAL_ASSIGN(node, create_node(normal_path, false));
  }
  return {std::make_shared<OpenFile>(*this, path, std::move(node), options.direct)};
}

Status SimulatedDisk::rename_file(const std::string& source, const std::string& destination) {
  const std::string source_path = DiskImage::normalize_path(source);
  const std::string destination_path = DiskImage::normalize_path(destination);
  const std::shared_ptr<DiskImage::Node> node = image_.find_node(source_path);
  if (!node) return make_system_error(ENOENT, source);
  if (node->is_directory) return make_system_error(EISDIR, source);
  if (!image_.has_directory(DiskImage::get_parent_path(destination_path))) {
    return make_system_error(ENOENT, destination);
  }
  count_mutation();
  // If the paths are equal, the first element wins.
  image_.change_entries({{destination_path, node}, {source_path, nullptr}});
  return {};
}

Status SimulatedDisk::remove_file(const std::string& path) {
  const std::string normal_path = DiskImage::normalize_path(path);
  if (image_.has_directory(normal_path)) return make_system_error(EISDIR, path);
  if (!image_.find_node(normal_path)) return make_system_error(ENOENT, path);
  count_mutation();
  image_.change_entries({{normal_path, nullptr}});
  return {};
}

Status SimulatedDisk::create_directory(const std::string& path) {
  const std::string normal_path = DiskImage::normalize_path(path);
  if (image_.has_directory(normal_path)) return {};
  if (image_.find_node(normal_path)) return make_system_error(EEXIST, path);
  return to_status(create_node(normal_path, true));
}

Result<std::vector<std::string>> SimulatedDisk::list_directory(const std::string& path) {
  const std::string directory = DiskImage::normalize_path(path);
  if (!image_.has_directory(directory)) return make_system_error(ENOENT, path);
  std::vector<std::string> names;
  for (const auto& [entry_path, node] : image_.get_entries()) {
    if (DiskImage::get_parent_path(entry_path) != directory) continue;
    names.push_back(entry_path.substr(directory.empty() ? 0 : directory.size() + 1));
  }
  return names;
}

Status SimulatedDisk::sync_directory(const std::string& path) {
  const std::string directory = DiskImage::normalize_path(path);
  if (!image_.has_directory(directory)) return make_system_error(ENOENT, path);
  count_mutation();
  image_.sync_directory(directory);
  return {};
}

Result<DiskSpace> SimulatedDisk::get_space() {
  const std::uint64_t capacity = conditions_.capacity_bytes;
  return DiskSpace{capacity, capacity - std::min(capacity, image_.get_used_bytes() +
                                                               capacity / 100 * conditions_.foreign_percent)};
}

Result<std::shared_ptr<Index>> SimulatedDisk::open_index(const std::string& name) {
  std::shared_ptr<SimulatedIndex>& index = image_.get_indexes()[name];
  if (!index) index = std::make_shared<SimulatedIndex>();
  return {std::make_shared<OpenIndex>(*this, index)};
}

Status SimulatedDisk::destroy_index(const std::string& name) {
  const auto found = image_.get_indexes().find(name);
  if (found == image_.get_indexes().end()) return {};
  SHOAL_CHECK(found->second.use_count() == 1, "destroy_index: index {} is open", name);
  count_mutation();
  image_.get_indexes().erase(found);
  return {};
}

}  // namespace shoal::simulator
