// Usage: aio_append PATH CALL_COUNT BUFFER_COUNT BUFFER_SIZE. Makes vectored appends through Linux AIO, and
// prints the result of each. All bytes of a call equal its index plus 1.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  aio_context_t context = 0;
  if (argument_count != 5 || syscall(SYS_io_setup, 1, &context) != 0) return 2;
  const int descriptor = open(arguments[1], O_WRONLY | O_APPEND | O_DIRECT);
  const int call_count = atoi(arguments[2]), buffer_count = atoi(arguments[3]);
  const size_t buffer_size = atoi(arguments[4]);
  char* content = valloc(buffer_size);
  struct iovec* buffers = calloc(buffer_count, sizeof(*buffers));
  if (descriptor < 0 || content == NULL || buffers == NULL) return 2;
  for (int index = 0; index < buffer_count; ++index) buffers[index] = (struct iovec){content, buffer_size};
  for (int index = 0; index < call_count; ++index) {
    memset(content, index + 1, buffer_size);
    struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITEV,
                           .aio_fildes = descriptor,
                           .aio_buf = (uintptr_t)buffers,
                           .aio_nbytes = buffer_count};
    struct iocb* requests[] = {&request};
    struct io_event event;
    if (syscall(SYS_io_submit, context, 1, requests) != 1 ||
        syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1)
      return 2;
    printf("%lld\n", (long long)event.res);
  }
  return 0;
}
