// One process's Disk and IndexFactory, on top of its machine's DiskImage.
// The work of a job runs at one instant of virtual time, between two random latencies.
#pragma once

#include <map>
#include <optional>

#include "base/runtime/disk.h"
#include "simulator/disk_image.h"
#include "simulator/simulated_event_loop.h"

namespace shoal::simulator {

// A change takes effect at once.
struct DiskConditions {
  Duration min_latency = 100us;
  Duration max_latency = 1ms;
  double stall_probability = 0;  // For each job.
  Duration max_stall = 2s;
  std::uint64_t capacity_bytes = 1024 * kGiB;  // Indexes take no space.
  std::uint64_t foreign_percent = 0;           // Of the capacity, used by other programs.
  // The next File::sync fails with kIo and damages the unsynced writes as a power loss does.
  bool fail_next_sync = false;
  // A process's first read of each index key needs the disk. Those outside a job are counted, and take no
  // time.
  bool is_index_cold = false;
  std::uint64_t blocking_index_read_count = 0;
};

class SimulatedDisk final : public Disk, public IndexFactory {
 public:
  SimulatedDisk(Scheduler& scheduler, SimulatedEventLoop& loop, DiskImage& image, DiskConditions& conditions)
      : scheduler_(scheduler), loop_(loop), image_(image), conditions_(conditions) {}

  void submit(DiskQueue queue, Callback work, Callback on_complete) override;
  void submit_synced_write(SyncedWrite write, StatusCallback on_complete) override;
  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenOptions options) override;
  Status rename_file(const std::string& source, const std::string& destination) override;
  Status remove_file(const std::string& path) override;
  Status create_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<DiskSpace> get_space() override;

  Result<std::shared_ptr<Index>> open_index(const std::string& name) override;
  Status destroy_index(const std::string& name) override;

  // Interrupts a job after `mutation_count` more mutations (writes, syncs, flushes, directory operations)
  // inside jobs: the later mutations of that job are undone, and `on_interrupt` must end the process.
  void interrupt_job(std::uint64_t mutation_count, Callback on_interrupt);
  // Requires a stopped loop.
  void destroy_jobs();

 private:
  class OpenFile;
  class OpenIndex;
  struct Job {
    Callback work;
    Callback on_complete;
  };

  Duration generate_latency();
  void run_job(std::uint64_t job_id);
  // Precedes every mutation of the image.
  void count_mutation();
  Result<std::shared_ptr<DiskImage::Node>> create_node(const std::string& path, bool is_directory);

  Scheduler& scheduler_;
  SimulatedEventLoop& loop_;
  DiskImage& image_;
  DiskConditions& conditions_;
  std::map<std::uint64_t, Job> jobs_;
  std::uint64_t last_job_id_ = 0;
  std::map<DiskQueue, Duration> idle_times_;  // When each serial queue finishes its last job.
  bool is_in_job_ = false;
  std::uint64_t mutations_until_interrupt_ = 0;
  Callback on_interrupt_;
  std::optional<DiskImage> interrupted_image_;
};

}  // namespace shoal::simulator
