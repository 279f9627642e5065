#include "promises/mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <atomic>
#include <cerrno>
#include <csetjmp>
#include <csignal>
#include <cstdlib>

namespace shoal::promises {
namespace {

// Set while the thread accesses a mapping.
thread_local std::atomic<sigjmp_buf*> bus_error_target = nullptr;

void handle_bus_error(int /*signal_number*/) {
  if (sigjmp_buf* target = bus_error_target.exchange(nullptr)) siglongjmp(*target, 1);
  std::abort();
}

Error describe_bus_error(int descriptor) {
  struct statfs status = {};
  return make_system_error(fstatfs(descriptor, &status) == 0 ? EIO : errno, "SIGBUS");
}

}  // namespace

Result<Word> Mapping::access_word(std::uint64_t offset, const auto& function) {
  sigjmp_buf target;
  if (sigsetjmp(target, 1) != 0) return describe_bus_error(descriptor_);
  bus_error_target = &target;
  const Word value = function(std::atomic_ref(words_[offset / sizeof(Word)]));
  bus_error_target = nullptr;
  return value;
}

Result<std::unique_ptr<Mapping>> Mapping::map_file(int descriptor) {
  std::signal(SIGBUS, handle_bus_error);
  const bool is_writable = (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR;
  void* address = mmap(nullptr, kSize, PROT_READ | (is_writable ? PROT_WRITE : 0), MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return make_system_error(errno, "mmap");
  return std::make_unique<Mapping>(descriptor, static_cast<Word*>(address));
}

Mapping::~Mapping() { munmap(words_, kSize); }

Result<Word> Mapping::load_word(std::uint64_t offset) {
  return access_word(offset, [](auto word) { return word.load(); });
}

Status Mapping::store_word(std::uint64_t offset, Word value) {
  return to_status(access_word(offset, [&](auto word) { return word.exchange(value); }));
}

Result<Word> Mapping::increment_word(std::uint64_t offset) {
  return access_word(offset, [](auto word) { return word.fetch_add(1); });
}

Status Mapping::sync_pages() {
  if (msync(words_, kSize, MS_SYNC) != 0) return make_system_error(errno, "msync");
  return {};
}

}  // namespace shoal::promises
