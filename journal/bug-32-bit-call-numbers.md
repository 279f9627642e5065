# The mount read a 32-bit call with 64-bit call numbers

**Found by** a model that tested the mount independently, from reading.

**How it showed.** On a mount whose root has no path, a 32-bit program opened a file in a directory that another mount had just given mode 0700.

**Cause.** `/proc/ID/syscall` does not name the ABI. On x86, the 32-bit `open` has the number of the 64-bit `fstat`. The mount
answers an `fstat` even if the kernel will discard the reply, so the kernel checked the old mode. Other numbers collide too, such as `fstat64` and `removexattr`.

**Fix.** A call whose stack pointer and program counter are both below 4 GiB counts as untraceable. Only the filter of unmapped ACL entries still reads it,
because it knows the 32-bit numbers of `getxattr`.

**Cost.** A 32-bit program has the limits of a caller that the mount may not trace. So has a 64-bit program with both its code and its stack below 4 GiB.

**Open.** A 64-bit program that uses `int $0x80` is still misread. Only the instruction shows that ABI. Reading it for every call would need a
second thread, because the program's pages can be on the mount. That was not tried.

**Tests.** `access/32-bit-open-ignores-remote-chmod`, which failed before the fix. Its variant `int80` is the expected failure.
