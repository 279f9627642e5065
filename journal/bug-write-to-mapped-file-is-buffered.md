# A write to a mapped file was buffered

Found by a model that tested the mount independently (`write-to-mapped-file-is-buffered`). With `write_behind`, a kill of the mount lost a write to a mapped file none of whose pages had been used.

**Cause.** `mmap` sends no request, so the mount took a filled page for the sign of a mapping.

**Fix.** Every mapping needs a readable handle, which the kernel releases only after it. A mount buffers no write while the file has one.

**Cost.** `write_behind` no longer helps a program that opens its output with `O_RDWR`, or whose output another process on that mount has open. Only a search of all processes' mappings could keep that.

**Tests.** `mount/write-to-mapped-file-is-buffered`. The plain variant of `stress/slow-clients-delay-recall` now opens its file with `O_WRONLY`, so that it still has a buffered write.
