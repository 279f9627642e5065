// Usage: update_page DATA_PATH LOG_PATH pwritev2|write. After a byte on stdin, overwrites the first page of
// DATA_PATH 50 times with AIO. While each write is in progress, it appends a line to LOG_PATH.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static char page[4096] __attribute__((aligned(4096))), actual[4096] __attribute__((aligned(4096)));

int main(int argument_count, char** arguments) {
  aio_context_t context = 0;
  if (argument_count != 4 || syscall(SYS_io_setup, 1, &context) != 0) return 2;
  const int uses_flag = strcmp(arguments[3], "pwritev2") == 0;
  const int data_file = open(arguments[1], O_RDWR | O_DIRECT);
  const int log_file = open(arguments[2], O_WRONLY | O_CREAT | (uses_flag ? 0 : O_APPEND), 0644);
  if (data_file < 0 || log_file < 0) return 2;
  puts("ready");
  fflush(stdout);
  getchar();
  int lost_count = 0;
  for (int index = 1; index <= 50; ++index) {
    memset(page, index, sizeof(page));
    struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITE,
                           .aio_fildes = data_file,
                           .aio_buf = (unsigned long)page,
                           .aio_nbytes = sizeof(page)};
    struct iocb* requests[] = {&request};
    const struct iovec line = {"update\n", 7};
    struct io_event event;
    if (syscall(SYS_io_submit, context, 1, requests) != 1) return 2;
    if ((uses_flag ? pwritev2(log_file, &line, 1, 0, RWF_APPEND) : writev(log_file, &line, 1)) != 7) return 2;
    if (syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1) return 2;
    if (event.res != sizeof(page)) continue;
    if (fsync(data_file) != 0 || pread(data_file, actual, sizeof(actual), 0) != sizeof(actual)) return 2;
    lost_count += memcmp(actual, page, sizeof(page)) != 0;
  }
  printf("%d of 50 synced writes to offset 0 are not there", lost_count);
  return lost_count != 0;
}
