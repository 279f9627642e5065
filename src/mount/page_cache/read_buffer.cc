#include "mount/page_cache/read_buffer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <vector>

#include "base/runtime/file_descriptor.h"
#include "mount/procfs/address_space.h"
#include "mount/procfs/call_segments.h"
#include "mount/procfs/system_call.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// The submitter of an asynchronous read may never go to sleep.
constexpr Duration kCallDetectionTimeout = 50ms;
constexpr Duration kSubmitterDetectionTimeout = 200us;
constexpr int kMaxStoreCount = 8;

enum class StoreResult : std::uint8_t {
  kFinished,      // Also if there is nothing to store.
  kOtherRequest,  // The thread waits for another READ of this mount.
  kFailed,
};

// This write pins the pages too, so only a read proves that they were not removed meanwhile.
bool store_and_verify(const FileDescriptor& memory, std::uint64_t address, std::string_view content) {
  std::string stored(content.size(), '\0');
  const auto offset = static_cast<off_t>(address);
  return ::pwrite(memory.get(), content.data(), content.size(), offset) == std::ssize(content) &&
         ::pread(memory.get(), stored.data(), stored.size(), offset) == std::ssize(content) &&
         stored == content;
}

// Blocks, because it needs the lock of the caller's address space, and its page faults send requests.
StoreResult store_content(const DirectRead& read, const SystemCall& call, dev_t device) {
  const FileId source = get_descriptor_file_id(read.thread_id, static_cast<int>(call.arguments[0]));
  if (source.first != device) return StoreResult::kFinished;
  std::vector<CallSegment> segments =
      list_call_segments(read.thread_id, call, read.offset, read.content.size());
  if (source.second != read.inode_id || segments.empty()) return StoreResult::kOtherRequest;
  std::erase_if(segments, [&](const CallSegment& segment) {
    return is_anonymous_memory(read.thread_id, segment.address, segment.length);
  });
  if (segments.empty()) return StoreResult::kFinished;
  // The descriptor stays bound to one address space. The call is read again after it is open, so no store
  // reaches a program that has taken over the thread id of a killed caller.
  const FileDescriptor memory = open_address_space(read.thread_id);
  if (parse_system_call(read_system_call_text(read.thread_id)) != call) return StoreResult::kFailed;
  for (const Mapping& mapping : list_mappings(read.thread_id)) {
    if (!mapping.is_shared || !mapping.is_writable || mapping.file_id.first != device) continue;
    for (const CallSegment& segment : segments) {
      const std::uint64_t begin = std::max(mapping.address, segment.address);
      const std::uint64_t end = std::min(mapping.address + mapping.length, segment.address + segment.length);
      if (begin >= end) continue;
      const std::uint64_t content_offset = segment.content_offset + (begin - segment.address);
      if (!store_and_verify(memory, begin, read.content.view().substr(content_offset, end - begin)))
        return StoreResult::kFailed;
    }
  }
  return StoreResult::kFinished;
}

}  // namespace

Task<> ReadBufferWriter::wait_for_store(pid_t thread_id) {
  while (storing_thread_ids_.contains(thread_id)) co_await finished_.wait();
}

Task<Status> ReadBufferWriter::store_if_mapped(DirectRead read) {
  const pid_t thread_id = read.thread_id;
  co_await wait_for_store(thread_id);
  if (!has_mapped_files() || read.content.empty()) co_return {};
  // An older kernel copies a page before the mount receives its writeback.
  if (kernel_.waits_for_writeback() && threads_[thread_id].writeback_count == writeback_count_) co_return {};
  for (int index = 0; index < kMaxStoreCount; ++index) {
    const std::optional<SystemCall> call = co_await find_system_call(
        loop_, thread_id,
        threads_[thread_id].reads_asynchronously ? kSubmitterDetectionTimeout : kCallDetectionTimeout);
    if (!call || !call->is_synchronous_read()) {
      threads_[thread_id].reads_asynchronously = true;
      if (call) threads_[thread_id].writeback_count = writeback_count_;
      co_await wait_for_store(thread_id);
      co_return {};
    }
    co_await wait_for_store(thread_id);
    storing_thread_ids_.insert(thread_id);
    const absl::Cleanup finish = [&] {
      storing_thread_ids_.erase(thread_id);
      finished_.notify_all();
    };
    const std::function<int()> store = [read, call = *call, device = kernel_.get_mount_point().device] {
      return static_cast<int>(store_content(read, call, device));
    };
    const std::uint64_t writeback_count = writeback_count_;
    const auto result = static_cast<StoreResult>(co_await kernel_.call_as_application(store));
    if (result == StoreResult::kFinished) threads_[thread_id] = {.writeback_count = writeback_count};
    if (result != StoreResult::kFailed) co_return {};
  }
  co_return ErrorCode::kBusy;
}

}  // namespace shoal
