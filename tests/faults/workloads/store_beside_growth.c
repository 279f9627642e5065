// Usage: store_beside_growth PATH ftruncate|fallocate CONCURRENT
// One thread extends the file, and another stores to each new page once statx shows it. Prints the number of
// lost stores. If CONCURRENT is 0, the store waits for the end of the call.
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { kRoundCount = 100, kPageSize = 4096, kMappingCount = 30000 };

static int descriptor;
static int uses_fallocate;
static off_t size;

static void* extend_file(void* argument) {
  if ((uses_fallocate ? fallocate(descriptor, 0, 0, size) : ftruncate(descriptor, size)) != 0)
    err(1, "extending the file to %ld bytes", size);
  return argument;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) errx(1, "expected 3 arguments");
  descriptor = open(arguments[1], O_RDWR | O_CREAT, 0644);
  uses_fallocate = strcmp(arguments[2], "fallocate") == 0;
  const int is_concurrent = strcmp(arguments[3], "0") != 0;
  // The kernel visits each mapping between setting the size and discarding the new range.
  volatile char* mapping = NULL;
  for (int index = 0; index < kMappingCount; ++index) {
    mapping = mmap(NULL, (size_t)kRoundCount * kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) err(1, "mmap");
  }
  int lost_count = 0;
  for (off_t round = 0; round < kRoundCount; ++round) {
    size = (round + 1) * kPageSize;
    pthread_t thread = 0;
    pthread_create(&thread, NULL, extend_file, NULL);
    if (!is_concurrent) pthread_join(thread, NULL);
    struct statx status = {0};
    while ((off_t)status.stx_size < size)
      statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status);
    mapping[size - 1] = 1;
    if (is_concurrent) pthread_join(thread, NULL);
    lost_count += mapping[size - 1] != 1;
  }
  printf("%d\n", lost_count);
}
