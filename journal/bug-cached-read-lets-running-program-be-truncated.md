# `cached-read-lets-running-program-be-truncated` (open)

Found by a model that tested release 0.4.0 independently. A tool opens a program with O_RDWR, copies it aside with sendfile, and rewrites it. Another host is running it.

**Promise:** "Another client's write or truncation fails with `ETXTBSY`". The only exceptions are a stopped or cut-off mount, and that "any client has a shared writable
mapping of the file" (docs/posix.md). Here nothing is mapped.

**Trigger:** a descriptor with O_RDWR reads through the page cache before the change: by sendfile, or with --fadvise by POSIX_FADV_WILLNEED. A private read-only mapping
has the same effect, even after munmap. The truncation succeeds, and the job dies of SIGBUS. With --control, the copy uses read.

**Cause, from reading:** PageFiller::try_fill_pages (src/mount/page_cache/page_filler.cc) takes a writable page lease for every fill while the file is open with O_RDWR.
FileWatches::answer_permit_recall (src/client/cache/file_watch_permits.cc) then refuses no change under that lease, because it could be a writeback.

**Proposed fix:** mark writebacks in their requests, and exempt only those. A direct write, a truncation and fallocate can be refused without losing a store.

**Same mistake:** none found.

**Repeated:** 3 of 3, and 3 of 3 with --fadvise; control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
