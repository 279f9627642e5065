# A read at the end of a growing file was repeated without limit

Found by a model that tested the library independently. Beside 8 appenders, one `shoal_pread` read a log of 7.5 MiB hundreds of times, and outlasted `request_timeout`.

**Cause.** The last chunk can be newer than the size, so a short read checks the size again. Any change discarded all chunks, and the loop had no deadline.

**Fix.** A write is atomic only within a chunk. So after growth without a truncation, the read repeats only its last, partial chunk.
It fails with `ETIMEDOUT` once it has been repeating for `request_timeout`.

**Limit.** It still needs one read of at most 1 MiB during which no append commits.

**Test.** `library/read-of-growing-file-starves` in `tests/faults`.
