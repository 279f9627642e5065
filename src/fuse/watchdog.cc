#include "fuse/watchdog.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "fuse/append_blocker.h"
#include "fuse/kernel_caller.h"
#include "runtime/async.h"

namespace shoal {

struct Watchdog::SharedMemory {
  pid_t mount_process_id;
  dev_t file_system_device;
  std::atomic<std::size_t> entry_count;
  std::array<WatchdogEntry, std::size_t{1} << 22> entries;
};

namespace {

// The watchdog inherits its three descriptors in place of the standard streams.
constexpr int kPipeDescriptor = 0;
constexpr int kMemoryDescriptor = 1;
constexpr int kDeviceDescriptor = 2;
constexpr Duration kMaxCheckPeriod = 100ms;
constexpr Duration kMinCheckPeriod = 10ms;
constexpr std::size_t kRequestBufferSize = 2 * kChunkSize;

Watchdog::SharedMemory* map_memory(int descriptor) {
  void* address =
      ::mmap(nullptr, sizeof(Watchdog::SharedMemory), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  return address == MAP_FAILED ? nullptr : static_cast<Watchdog::SharedMemory*>(address);
}

Task<> remove_pages(KernelCaller& kernel, std::uint64_t node_id) {
  return kernel.invalidate_pages(node_id, {{0, kUnknownFileSize}});
}

Task<> raise_size_if_due(EventLoop& loop, KernelCaller& kernel, AppendBlocker& blocker,
                         WatchdogEntry& entry) {
  using enum WatchdogEntry::SizeState;
  const auto is_due = [&] {
    if (loop.now() < std::max(entry.expiry_time.load(), entry.earliest_raise_time.load())) return false;
    const SizeUse use = entry.size_use;
    return use == SizeUse::kReads || (blocker.try_block_appends(entry.inode_id) && use != SizeUse::kAppends);
  };
  if (entry.size_state != kUnchanged || !is_due()) co_return;
  entry.size_state = kRaising;
  const std::uint64_t node_id = entry.node_id;
  const bool is_raised = is_due();
  if (is_raised) co_await kernel.raise_size(node_id, kUnknownFileSize);
  entry.size_state = is_raised ? kRaised : kUnchanged;
}

Task<> check_entries(EventLoop& loop, KernelCaller& kernel, Watchdog::SharedMemory& memory) {
  // The latest expiry of an entry for which a removal has started, and for which one has finished.
  std::vector<std::pair<MonotonicTime, MonotonicTime>> removals;
  const auto handle_expiry = [&](std::size_t index, MonotonicTime expiry_time) -> Task<> {
    removals[index].first = expiry_time;
    co_await remove_pages(kernel, memory.entries[index].node_id);
    removals[index].second = std::max(removals[index].second, expiry_time);
  };
  AppendBlocker blocker(loop, kernel, memory.file_system_device);
  TaskScope tasks;
  while (true) {
    Duration delay = kMaxCheckPeriod;
    const MonotonicTime now = loop.now();
    removals.resize(memory.entry_count);
    for (std::size_t index = 0; index < removals.size(); ++index) {
      const MonotonicTime expiry_time = memory.entries[index].expiry_time;
      if (now < expiry_time) {
        delay = std::min(delay, expiry_time - now);
      } else if (removals[index].first != expiry_time) {
        tasks.spawn(handle_expiry(index, expiry_time));
        delay = kMinCheckPeriod;
      } else if (removals[index].second == expiry_time) {
        // Before the removal, the greater size would expose the padding of the last page.
        tasks.spawn(raise_size_if_due(loop, kernel, blocker, memory.entries[index]));
        const MonotonicTime raise_time = memory.entries[index].earliest_raise_time;
        if (memory.entries[index].size_state != WatchdogEntry::SizeState::kRaised)
          delay = std::min(delay, raise_time - now);
      }
    }
    co_await sleep_for(loop, std::max(delay, kMinCheckPeriod));
  }
}

Task<> expire_all_entries(KernelCaller& kernel, Watchdog::SharedMemory& memory) {
  for (std::size_t index = 0; index < memory.entry_count; ++index) {
    const std::uint64_t node_id = memory.entries[index].node_id;
    if (node_id == 0) continue;
    co_await remove_pages(kernel, node_id);
    co_await kernel.raise_size(node_id, kUnknownFileSize);
  }
}

// Returns false once the connection has ended.
bool fail_requests(int device, std::vector<char>& buffer) {
  while (::read(device, buffer.data(), buffer.size()) > 0) {
    const fuse_out_header reply{sizeof(reply), -ENOTCONN,
                                reinterpret_cast<const fuse_in_header*>(buffer.data())->unique};
    std::ignore = ::write(device, &reply, sizeof(reply));
  }
  return errno != ENODEV;
}

Task<> watch_mount(AsioEventLoop& loop, KernelCaller& kernel, Watchdog::SharedMemory& memory) {
  {
    TaskScope checks;
    checks.spawn(check_entries(loop, kernel, memory));
    const Promise<bool> ended(loop);
    const auto pipe_watch = loop.watch_descriptor(kPipeDescriptor, [&ended] { ended.set_value(true); });
    co_await ended.get_future();
  }
  TaskScope removals;
  removals.spawn(expire_all_entries(kernel, memory));
  std::vector<char> buffer(kRequestBufferSize);
  while (fail_requests(kernel.get_device(), buffer) &&
         (::getppid() == memory.mount_process_id || kernel.has_running_calls() || !removals.empty()))
    co_await sleep_for(loop, 1ms);
}

}  // namespace

int Watchdog::run_process() {
  ::prctl(PR_SET_NAME, std::string(kProcessName).c_str());
  // A service manager sends these to every process of the mount.
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) std::ignore = std::signal(signal_number, SIG_IGN);
  AsioEventLoop loop;
  KernelCaller kernel(loop);
  SharedMemory* memory = map_memory(kMemoryDescriptor);
  if (memory == nullptr || !kernel.attach_device(kDeviceDescriptor, {})) return EXIT_FAILURE;
  // No output may reach the shared memory or the device.
  for (const int descriptor : {kMemoryDescriptor, kDeviceDescriptor}) ::dup2(kPipeDescriptor, descriptor);
  loop.run_until_complete(watch_mount(loop, kernel, *memory));
  return EXIT_SUCCESS;
}

Watchdog::~Watchdog() {
  if (memory_ != nullptr) ::munmap(memory_, sizeof(SharedMemory));
}

Status Watchdog::start_process(int device, dev_t file_system_device) {
  const FileDescriptor memory_file(::memfd_create("watchdog", MFD_CLOEXEC));
  std::array<int, 2> pipe_ends{};
  if (!memory_file || ::ftruncate(memory_file.get(), sizeof(SharedMemory)) != 0 ||
      ::pipe2(pipe_ends.data(), O_CLOEXEC) != 0)
    return make_system_error(errno, "creating the watchdog's descriptors");
  const FileDescriptor read_end(pipe_ends[0]);
  pipe_ = FileDescriptor(pipe_ends[1]);
  memory_ = map_memory(memory_file.get());
  if (memory_ == nullptr) return make_system_error(errno, "mapping the watchdog's memory");
  memory_->mount_process_id = ::getpid();
  memory_->file_system_device = file_system_device;

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, read_end.get(), kPipeDescriptor);
  ::posix_spawn_file_actions_adddup2(&actions, memory_file.get(), kMemoryDescriptor);
  ::posix_spawn_file_actions_adddup2(&actions, device, kDeviceDescriptor);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, kDeviceDescriptor + 1);
  ::posix_spawn_file_actions_addchdir_np(&actions, "/");
  // Job control must not stop it together with the mount.
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::string name(kProcessName);
  const std::array<char*, 2> arguments{name.data(), nullptr};
  const int error_number =
      ::posix_spawn(nullptr, "/proc/self/exe", &actions, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  return error_number == 0 ? Status() : make_system_error(error_number, "starting the watchdog");
}

std::shared_ptr<WatchdogEntry> Watchdog::add_entry(std::uint64_t node_id) {
  if (free_entries_.empty()) {
    if (memory_->entry_count == memory_->entries.size()) return std::make_shared<WatchdogEntry>();
    free_entries_.push_back(&memory_->entries[memory_->entry_count]);
    free_entries_.back()->expiry_time = MonotonicTime::max();
    ++memory_->entry_count;
  }
  WatchdogEntry* entry = free_entries_.back();
  free_entries_.pop_back();
  entry->node_id = node_id;
  return {entry, [this](WatchdogEntry* unused_entry) {
            if (keeps_entries_) return;
            unused_entry->expiry_time = MonotonicTime::max();
            unused_entry->node_id = 0;
            free_entries_.push_back(unused_entry);
          }};
}

}  // namespace shoal
