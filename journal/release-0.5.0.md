# Checks of release 0.5.0

The machine had 32 cores and Linux 7.3, and ran other tests meanwhile. The last change of the product's source is `7a82dec1`.

| Check | Commit | Result |
|---|---|---|
| The promise checker's full plan | `a3147af8` | **Failed:** 6 of 2.3 million calls stalled for 33 to 52 s, up to 4.3 s beyond their limits, during five consecutive faults. No other rule was violated. The load average was about 130. This is a known issue of 0.4.0 too |
| The same | `91b1f0e5` | Passed, with 1.9 million calls at a load average near 190. No change between the runs aimed at those stalls |
| pjdfstest | `a3147af8` and `91b1f0e5` | All 8,798 checks passed |
| xfstests, quick generic group, with default mounts | `a3147af8` and `91b1f0e5` | As [for 0.4.0](release-0.4.0.md#conformance-suites): 003, 394, 504, 564 and 568 failed |
| 12,500 random seeds, from 21,000,001 | `94b61f08` | One failed: an idle client of a removed set timed out. That is fixed |
| 45,000 random seeds, from 22,000,001 | `a3147af8` | Eleven failed. Five started [a needless recovery](bug-confirmation-of-new-set.md), and three left blobs in [an unreadable repair pack](bug-repairs-go-to-unreadable-pack.md). Those are fixed. Three had a call time out: that of seed 22012333 is an open bug, and 22041137 and 22041335 are undiagnosed |
| 100,000 random seeds, from 23,000,001 | `91b1f0e5` | **Three failed:** in 23049839, 23053561 and 23063056, a call exceeded its timeout of 5 s. They are undiagnosed. None showed a loss or a wrong answer |
| Mount tests on Linux 6.1, 6.12 and 6.18 | `94b61f08` and `36ca37ca` | A random 142, 152 and 145 of the 435 ran. One failed on each, for lack of `/etc/fstab`, which the guests now have |
| 15 tests of expired watches on those kernels | `91b1f0e5` | All passed |
| Fault tests of mappings and `syncfs` on those kernels | `36ca37ca` to `91b1f0e5` | About 40 of 57 passed on each: the long and the marked ones did not run, and a few need a later kernel. `barrier-misses-kill-during-syncfs` failed on 6.18, which is a known issue |

**xfstests** ran in four parts, each with two clusters and its own mount, PID and network namespaces, and took about 35 minutes. There `/proc/sys` was read-only, `drop_caches` and the kernel's log discarded writes,
and `sync` was replaced with `syncfs` of the two mounts. `TEST_DEV` and `SCRATCH_DEV` were the clusters' `client.toml`, with `FSTYP=fuse` and `FUSE_SUBTYP=.shoal`. The suite's `_fs_type` must map `fuseblk.shoal` to `fuse`.

**The guests are slow.** A mount test takes about 100 s of a host's core on average, so the whole suite on three kernels needs about 36 core-hours. A seed takes 0.45 s.

## Upgrade from 0.4.0

`upgrade-loses-projects-and-snapshots` opens a volume that `9c76d03b` wrote: a project with limits, a finished revival, two snapshots, and a kill of every server beside four publishers.
It compares the live tree, the snapshots and each acknowledged file with a record in the fixture. With a changed hash and count in that record it failed, as it should.
A model that tested independently also ran 55 upgrades, 18 of them with a power loss, and found no loss.

## What the fixes cost

[The manual](../docs/performance.md#main-job-and-writes) has the last series. Before it, `e0efec08` and 0.4.0 ran alternately, three times each, on 32 AMD EPYC cores that ran nothing else. A cell gives the median and the range. The commands are those of [the earlier series](time-profile.md#what-the-fixes-cost).
The virtual CPUs waited 4 to 21 s for the host in the runs of `e0efec08`, and 1 to 11 s in those of 0.4.0.

| Figure | `e0efec08` | 0.4.0 |
|---|--:|--:|
| Main job, publishes/s | 3,175 (3,055 to 3,381) | 3,488 (3,367 to 3,674) |
| Its longest stall, ms | 310 (246 to 558) | 306 (289 to 403) |
| `dd bs=8k`, MB/s | 3.2 (3.2 to 3.4) | 52 (52 to 84) |
| The same with `write_behind` | 63 (57 to 64) | 74 (67 to 75) |
| `dd bs=1M` of 1 GiB, MB/s | 94 (88 to 106) | 571 (547 to 594) |
| The same with `write_behind` | 531 (455 to 535) | 547 (532 to 612) |
