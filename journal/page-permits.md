# A change recalls other kernels' pages before it commits

**Problem.** A change was readable before its watchers had removed their pages. The promise checker reported 9 and 1 `version-regression` violations in two full runs,
and `caches/load-is-older-than-completed-read` forces one with a stopped mount.

**Rule.** A kernel has pages only under a page permit, which is a part of its watch. No change is proposed while another session has a permit, and no permit is granted
during a change or an open write. The notification after the commit remains, for the size.

| Option | Result |
|---|---|
| Readers wait for the notification | [Tried earlier](bug-write-returns-before-invalidation.md): fills deadlock, and writes fell from 8,193 to 693. Each read of a later chunk needs another request |
| Every writer takes a writable page lease | Tried earlier: 11.6 s for a stopped reader, and at most 64 readers |
| Suspend the fills of all watchers before each change | On paper: a second round trip also for watchers without pages, which is nearly all of them |
| Use the read lease on the attributes | On paper: an owner refuses it for 1 s after a recall, so faults would wait that long. The watchdog knows only the watch's expiry |
| Permits (chosen) | Below. A waiting fill has no valid page, so a removal skips it and nothing waits in a cycle |

## Why each part is needed

| Part | Without it |
|---|---|
| No permit during an open write, which is fenced after its grace period | A later chunk changes without the inode's leader. `RefusePermitDuringOpenWrite` fails at seed 4 |
| An inherited watch counts as a permit | A new leader knows no permit. `RecallInheritedPagePermits` fails at seed 1. The wait for inherited watches only moves before the commit |
| Each renewal repeats the permit, and a renewal from before an acquisition extends nothing | A new leader could extend a watch without learning of its pages |
| A recall names a sequence number | On paper: a recall that discards every grant in transit also discards the next one, and a steady writer starves the fault |
| The stage follows the recall of read leases | The holder of a proxy's lease takes its permit without a request, and reports it when that lease is recalled |
| The scope `LEASED_PAGES` | Each writeback of a mapping would empty the caches of its read-only users |
| Waiting permit requests delay new changes | Overlapping writers would starve a fault |

In a logged lease table, a permit is a read lease on the file's content. The repetition in renewals and the inherited watches then become its record.

## Measurements

One mount overwrote one byte for 2 s, while two mounts loaded it and one called `sendfile`, each every 0.2 ms. The versions ran alternately, on a machine with a load average of 100.

| | Before | After |
|---|---|---|
| Writes a second, first chunk | 248, 250, 255 | 262, 232, 194 |
| Writes a second, later chunk | 194, 192, 228 | 213, 168, 152 |
| Longest load or `sendfile`, ms | 22, 32, 27 | 48, 55, 45 |
| 4 KiB overwrites a second, no other mount | 2,105, 2,162, 1,683 | 2,761, 2,168, 1,762 |

The scenario `loads-beside-writes` has a cut-off mapping, failovers, handovers and slot moves, with short, long and proxy-backed watches.

## Open

The kernel's size cannot be recalled: `filemap_splice_read` and `filemap_fault` compare with it before they send a request. Raising it before the commit, as the watchdog does,
would make `SEEK_END` and appends wrong meanwhile. So `sendfile` can still end at the old size until the change returns.
