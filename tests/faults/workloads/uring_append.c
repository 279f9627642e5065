// Usage: uring_append PATH. Appends one record through io_uring for each byte on stdin, and prints its
// result. For the byte 'f' the buffer is unreadable. For 's' it calls write instead.
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  static const char record[] = "first mount....\n";
  const char* unreadable = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct io_uring ring;
  if (argument_count != 2 || io_uring_queue_init(1, &ring, 0) != 0) return 2;
  const int descriptor = open(arguments[1], O_WRONLY | O_CREAT | O_APPEND | O_DSYNC, 0644);
  if (descriptor < 0) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  for (char command; read(STDIN_FILENO, &command, 1) == 1;) {
    if (command == 's') {
      const ssize_t size = write(descriptor, record, sizeof(record) - 1);
      printf("%zd\n", size < 0 ? -errno : size);
      continue;
    }
    struct io_uring_cqe* completion;
    io_uring_prep_write(io_uring_get_sqe(&ring), descriptor, command == 'f' ? unreadable : record,
                        sizeof(record) - 1, -1);
    if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0) return 2;
    printf("%d\n", completion->res);
    io_uring_cqe_seen(&ring, completion);
  }
  return 0;
}
