// Usage: send_beside_resizes WRITTEN_PATH READ_PATH SECONDS
// Appends nonzero bytes to a file and truncates it, while threads read it with sendfile.
// Prints the numbers of calls that returned a zero, that succeeded, and that failed with EBUSY.
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <time.h>
#include <unistd.h>

enum { kReaderCount = 8, kReadLength = 1 << 15, kMaxAppendLength = 6000 };

static atomic_bool is_finished;
static atomic_int padded_read_count, success_count, failure_count;

static void* run_reads(void* path) {
  const int file = open(path, O_RDONLY);
  int pipe_ends[2];
  if (file < 0 || pipe(pipe_ends) != 0) err(1, "opening %s and a pipe", (const char*)path);
  while (!is_finished) {
    char content[kReadLength];
    off_t offset = 0;
    ssize_t length = sendfile(pipe_ends[1], file, &offset, kReadLength);
    atomic_fetch_add(length < 0 ? &failure_count : &success_count, 1);
    if (length < 0 && errno == EBUSY) length = 0;
    if (length > 0) length = read(pipe_ends[0], content, kReadLength);
    if (length < 0) err(1, "reading %s", (const char*)path);
    if (memchr(content, 0, length) != NULL) ++padded_read_count;
    usleep(30);
  }
  return NULL;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) errx(1, "expected 3 arguments, got %d", argument_count - 1);
  const int file = open(arguments[1], O_WRONLY | O_APPEND);
  pthread_t readers[kReaderCount];
  for (int index = 0; index < kReaderCount; ++index)
    pthread_create(&readers[index], NULL, run_reads, arguments[2]);
  char content[kMaxAppendLength];
  memset(content, 'x', sizeof(content));
  const time_t deadline = time(NULL) + atoi(arguments[3]);
  for (int count = 0; time(NULL) < deadline && padded_read_count == 0; ++count) {
    if (write(file, content, 1 + count * 37 % kMaxAppendLength) < 0 ||
        (count % 3 == 0 && ftruncate(file, count % 2) != 0))
      err(1, "changing %s", arguments[1]);
  }
  is_finished = true;
  for (int index = 0; index < kReaderCount; ++index) pthread_join(readers[index], NULL);
  printf("%d %d %d\n", padded_read_count, success_count, failure_count);
  return 0;
}
