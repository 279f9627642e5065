# `sendfile` returned zeros after a truncation had overtaken an append

A model found it by reading the code, while it looked for the cause of [another read of padding](bug-cached-read-returns-padding.md).
`sendfile` on a default mount returned 2,000 zeros that the file never had.

**Cause.** A synchronization chooses the new size, removes the outdated pages, and then raises the kernel's size. During a slow removal, a third client
could truncate the file, and a READ could fill the last page with the shorter content. The raise then exposed that page's padding.

**Fix.** The removal counts as a change of the pages from the former end on. Their READs wait until the mount has the new size, and are then repeated if they are shorter.

**Cost.** Those READs wait for the removal, which takes about 1 s if another READ waits for an unreachable set.

**Test.** `caches/overtaken-growth-exposes-padding` in `tests/faults`.
