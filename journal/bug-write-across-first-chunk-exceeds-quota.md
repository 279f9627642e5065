# `write-across-first-chunk-exceeds-quota` (open)

Found by a model that tested release 0.4.0 independently. One client fills a project of 4 MiB with one call at a time. Each shoal_pwrite starts in a file's first MiB and
ends just beyond it. With --control, the same bytes are written by two calls that meet at 1 MiB.

**Promise:** docs/projects.md: "A call that would take the usage above a limit fails with `EDQUOT`", and a project exceeds its quota only "by what the sets write at the
same time". The volume has one set, and no calls overlap.

**Trigger:** plain use of the library. A write that crosses the offset 1 MiB.

**Effect:** its part below 1 MiB is never checked. Any such write can exceed the limit by up to 1 MiB. If its blocks beyond 1 MiB already hold data, as after a trailer
was written first, it succeeds even in a project that is far above its limit. The script reaches 24 MiB with a limit of 4 MiB.

**Cause, from reading:** FileWriter::reserve_chunks (src/client/data/file_writer.cc) starts written_range at kChunkSize, and estimate_project_growth
(src/server/projects/quota_gate.cc) charges only that range. The first chunk's payload follows in a write_inode with a data epoch, which starts_write exempts from the
quota.

**Proposed fix:** send the write's true offset in ReserveChunks, and let estimate_project_growth count the unmapped blocks from there.

**Other places:** shoal_publish of over 1 MiB, and any other caller of FileWriter::modify_stripes with an offset below 1 MiB.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
