# sendfile returned zeros beside a truncation on the same mount

A model that tested the mount independently found it. It needs one mount and no fault: one thread appends and calls `sendfile`, and another calls `ftruncate`.
`sendfile` returned zeros that the file never held, usually within a second.

**Cause.** `truncate_file` lowers `size_` before its reply. A READ that had started earlier was then answered short while the kernel still had the former size,
so the kernel returned the padding as data. After the reply, READs waited for the truncating thread only if it was visible in `/proc`.

**Fix.** Such a READ is repeated, and so waits for the truncation like one that arrives later. If the caller is not visible and the file has shrunk,
READs of the last page wait for 50 ms after the reply.

**Cost.** For such a caller, that READ and the truncation, which waits for its page, can take 50 ms longer. The test's loop makes a fifth of the calls.

**Test.** `mount/local-truncation-gives-zero-pages` fails without the first change, and its variant `hidden-caller` without the second.

**Open.** From reading, a truncating thread that is preempted for over 50 ms after its reply still has the former size when a READ is answered.
The README lists that. No test forces it, and this one ignores zeros from a call that overlaps a truncation of that duration.

**A regression of this fix.** A model that tested it independently found that repeated truncations to the current size starved a page fault for as long as they went on.
Their caller does not wait for the READ's page. A READ is now repeated only for a truncation that may lower the kernel's size. Test: `mount/same-size-truncations-starve-read`.
