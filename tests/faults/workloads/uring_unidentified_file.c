// Usage: uring_unidentified_file DATA_PATH LOG_PATH CLOSES_LOG. Rewrites offset 0 of DATA_PATH.
// Each batch also writes to the registered LOG_PATH at its position. Prints the results for DATA_PATH.
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  struct io_uring ring;
  if (argument_count != 4 || io_uring_queue_init(8, &ring, 0) != 0) return 2;
  const int data_descriptor = open(arguments[1], O_RDWR);
  const int log_descriptor = open(arguments[2], O_CREAT | O_RDWR | O_APPEND, 0644);
  if (data_descriptor < 0 || io_uring_register_files(&ring, &log_descriptor, 1) != 0) return 2;
  if (atoi(arguments[3]) != 0) close(log_descriptor);
  for (int index = 0; index < 4; ++index) {
    struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_write(entry, data_descriptor, "header", 6, 0);
    entry->user_data = 1;
    entry = io_uring_get_sqe(&ring);
    io_uring_prep_write(entry, 0, "saved\n", 6, -1);
    entry->flags |= IOSQE_FIXED_FILE;
    entry->user_data = 0;
    for (int pending_count = io_uring_submit(&ring); pending_count > 0; --pending_count) {
      struct io_uring_cqe* completion;
      io_uring_wait_cqe(&ring, &completion);
      if (completion->user_data == 1) printf("%d ", completion->res);
      io_uring_cqe_seen(&ring, completion);
    }
  }
}
