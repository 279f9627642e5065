#include "base/common/bulk_memory.h"

#include <absl/container/btree_set.h>
#include <sys/mman.h>

#include <cstdint>
#include <mutex>
#include <new>

#include "base/common/thread.h"

namespace shoal {
namespace {

// The first touch of a huge page is slow, and a client's content cache releases 64 buffers at once.
constexpr std::size_t kMaxFreeBufferCount = 72;
static_assert(kHugePageSize == 2 * kPooledBufferSize);

std::size_t get_huge_page_offset(const char* address) {
  return reinterpret_cast<std::uintptr_t>(address) % kHugePageSize;
}

char* map_huge_pages(std::size_t size) {
  void* const mapping =
      ::mmap(nullptr, size + kHugePageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  char* const start = static_cast<char*>(mapping);
  const std::size_t leading_size = kHugePageSize - get_huge_page_offset(start);
  char* const aligned = start + leading_size;
  ::munmap(start, leading_size);
  if (leading_size < kHugePageSize) ::munmap(aligned + size, kHugePageSize - leading_size);
  ::madvise(aligned, size, MADV_HUGEPAGE);  // Only a hint: the memory is usable if it fails.
  return aligned;
}

// Each huge page holds two buffers, and can be unmapped once both are free.
class BufferPool {
 public:
  char* acquire_buffer() {
    const std::scoped_lock lock(mutex_);
    if (!free_buffers_.empty()) return free_buffers_.extract(free_buffers_.begin()).value();
    char* const page = map_huge_pages(kHugePageSize);
    free_buffers_.insert(page + kPooledBufferSize);
    return page;
  }

  void release_buffer(char* buffer) {
    char* const page = buffer - get_huge_page_offset(buffer);
    char* const sibling = buffer == page ? page + kPooledBufferSize : page;
    const UnwindingScope scope;
    const std::scoped_lock lock(mutex_);
    if (free_buffers_.size() >= kMaxFreeBufferCount && free_buffers_.erase(sibling) != 0) {
      ::munmap(page, kHugePageSize);
    } else {
      free_buffers_.insert(buffer);
    }
  }

 private:
  std::mutex mutex_;
  absl::btree_set<char*> free_buffers_;
};

}  // namespace

std::shared_ptr<char[]> allocate_huge_pages(std::size_t size) {
  return {map_huge_pages(size), [size](char* memory) { ::munmap(memory, size); }};
}

std::shared_ptr<char[]> allocate_buffer(std::size_t size) {
  if (!fits_pooled_buffer(size)) return std::make_shared_for_overwrite<char[]>(size);
  const UnwindingScope scope;
  // Never destroyed, since buffers may be released during the exit of the process.
  static auto* const kPool = new BufferPool();
  return {kPool->acquire_buffer(), [](char* buffer) { kPool->release_buffer(buffer); }};
}

Bytes copy_to_buffer(std::string_view content) {
  std::shared_ptr<char[]> buffer = allocate_buffer(content.size());
  const std::string_view view(buffer.get(), content.copy(buffer.get(), content.size()));
  return {std::move(buffer), view};
}

Bytes concatenate(const std::vector<Bytes>& pieces) {
  if (pieces.size() == 1) return pieces.front();
  std::size_t size = 0;
  for (const Bytes& piece : pieces) size += piece.size();
  std::shared_ptr<char[]> buffer = allocate_buffer(size);
  char* end = buffer.get();
  for (const Bytes& piece : pieces) end += piece.view().copy(end, piece.size());
  const std::string_view view(buffer.get(), size);
  return {std::move(buffer), view};
}

}  // namespace shoal
