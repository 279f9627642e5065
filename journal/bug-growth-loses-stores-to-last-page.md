# Growth lost synced stores to the former last page

A model that tested the mount independently found `growing-truncation-zeroes-store` and `writeback-during-growth-clips-store`. While a call extended a mapped file,
a thread saw the new size and stored a byte at the former end. `fsync` succeeded, and the byte was 0 in 158 and 189 of 200 rounds. No fault was needed.

**Cause.** The server published the size while the last page was writable under the old one. A writeback clipped the page at that size, and `ftruncate` zeroed it afterwards.

**Fix.** While a change extends a file, no mapping can store to the former last page.

| Where | Rule |
|---|---|
| Any client, under a page lease | A write, allocation or truncation pins the pages from the end of the file on, as an append did. That recalls the page from its holder |
| The changing mount | It removes the page before it sends the change. A READ of the last page waits for every change at or beyond it |
| Its truncation | The kernel holds back writeback, so the removal of a modified page cannot finish. The truncation continues once the removal sleeps, with the page unmapped and locked. Its writeback is clipped at the former size |

Zeroing the page before the change was rejected on paper: a writeback would still clip it at the kernel's size.

**Cost.** Under a page lease, such a change beyond the first page reads the attributes first. Writes of several clients beyond the end of that file wait for each other,
and 12 s for a dead holder of the last page.

**Remaining, from reading.**

- The truncation's removal may sleep behind a thread that briefly has the page's lock. A store and a writeback would have to overtake it after the commit.
- A mount that still applies a smaller size [defers another client's growth](size-lowering.md), and meanwhile fills the page under its old size.

**Tests.** Both scripts in `tests/faults/mount`, and `mount/growth-holds-last-page`, which covers each call on both mounts.
