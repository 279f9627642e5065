// Usage: store_beside_truncation PATH PAGE_COUNT TRUNCATES
// Each round stores to one mapped page and starts its writeback. If TRUNCATES is 1, it then changes the size,
// within the page after the mapping. It runs until a call fails.
#include <err.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 4) errx(2, "expected PATH PAGE_COUNT TRUNCATES");
  const long page_size = sysconf(_SC_PAGESIZE);
  const long page_count = strtol(arguments[2], NULL, 10);
  const long truncates = strtol(arguments[3], NULL, 10);
  const int file = open(arguments[1], O_RDWR);
  if (file < 0) err(2, "open");
  volatile char* const pages =
      mmap(NULL, page_count * page_size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (pages == MAP_FAILED) err(2, "mmap");
  for (long round = 0;; ++round) {
    pages[round % page_count * page_size] = (char)round;
    if (sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE) != 0) err(2, "sync_file_range");
    if (truncates && ftruncate(file, (page_count + 1) * page_size - round % 2) != 0) err(1, "ftruncate");
    usleep(1000);
  }
}
