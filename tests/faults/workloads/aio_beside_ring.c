// Usage: aio_beside_ring PATH. Repeats AIO calls at offset 0 beside a ring that is not mapped, as every
// ring is after io_uring_setup and before close. Prints their results.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  struct io_uring_params parameters = {0};
  aio_context_t context = 0;
  if (argument_count != 2 || syscall(SYS_io_uring_setup, 1, &parameters) < 0) return 2;
  const int descriptor = open(arguments[1], O_RDWR);
  if (descriptor < 0 || syscall(SYS_io_setup, 1, &context) != 0) return 2;
  char byte = 0;
  for (int index = 0; index < 6; ++index) {
    struct iocb request = {.aio_lio_opcode = index % 2 == 0 ? IOCB_CMD_PREAD : IOCB_CMD_PWRITE,
                           .aio_fildes = descriptor,
                           .aio_buf = (uintptr_t)&byte,
                           .aio_nbytes = 1};
    struct iocb* requests = &request;
    struct io_event event;
    if (syscall(SYS_io_submit, context, 1, &requests) != 1) return 2;
    if (syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1) return 2;
    printf("%lld ", event.res);
  }
}
