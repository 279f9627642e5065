// Opens "file" in the working directory with the 32-bit system call of x86, and exits with its errno.
// Needs -nostdlib -static -Wl,--entry=open_file, and compiles with or without -m32.

enum { kExitNumber = 1, kOpenNumber = 5, kNonblockingFlag = 04000 };

static int call_kernel(int number, long first_argument, long second_argument) {
  __asm__ volatile("int $0x80" : "+a"(number) : "b"(first_argument), "c"(second_argument) : "memory");
  return number;
}

void open_file(void) {
  const int result = call_kernel(kOpenNumber, (long)"file", kNonblockingFlag);
  call_kernel(kExitNumber, result < 0 ? -result : 0, 0);
}
