#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <chrono>
#include <cstdlib>
#include <string>
inline long knob(const char* n, long d) { const char* v = getenv(n); return v ? atol(v) : d; }
#define KNOB(n, d) ([] { static const long v = knob(#n, d); return v; }())
inline void TR(long kind, long a = 0, long b = 0) {
  if (!KNOB(TRACE, 0)) return;
  thread_local long* p = [] {
    int fd = open(("/dev/shm/libtrace/" + std::to_string(getpid()) + "-" + std::to_string(gettid())).c_str(), O_CREAT | O_RDWR, 0644);
    (void)!ftruncate(fd, 32 << 20);
    return static_cast<long*>(mmap(nullptr, 32 << 20, 3, MAP_SHARED | MAP_POPULATE, fd, 0));
  }();
  thread_local long i = 0;
  long* e = p + (i++ % (1 << 20)) * 4;
  e[0] = std::chrono::steady_clock::now().time_since_epoch().count(); e[1] = kind; e[2] = a; e[3] = b;
}
inline long K(int i) {
  static volatile long* p = static_cast<long*>(mmap(nullptr, 4096, 1, MAP_SHARED, open("/dev/shm/libknobs", O_RDONLY), 0));
  return p[i];
}
