# `stopped-mount-with-large-mapping-serves-old-bytes` (open)

Found by a model that tested release 0.4.0 independently. On a stopped mount whose jobs map a file of 3 GiB, loads give old bytes after another mount's write has returned
(K22).

**Promise:** "Once a call has returned, any later ... `read` ... on any client sees it ... through every cache" (docs/guarantees.md, P3; V9, which admits this bug).

**Trigger:** 16 processes map one file, as aligners share an index. Their mount is stopped, and its watchdog runs. Another mount overwrites the last page. With --control,
the file has 16 MiB. The test needs 4 GiB of memory.

**Cause, from reading:** ExpiredPageRemover::try_remove_pages (src/mount/watchdog/expired_page_remover.cc) starts when the watch expires, and its time grows with the
mapped pages of all processes. The server waits only 0.2 lease terms longer.

**Proposed fix:** report the mapped size in each renewal, and let the server's wait grow with it. Or start the removal earlier by its estimated duration.

**Same mistake:** about 100,000 open files (not run).

**Repeated:** 4 of 4 (old bytes for 1.9 to 4.7 s), control 0 of 1. With one process and 4 GiB, 1 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
