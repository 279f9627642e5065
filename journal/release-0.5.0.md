# Checks of release 0.5.0

The machine had 32 cores, Linux 7.3 and a load average of 100 to 190. These ran on `94b61f08`, which is not the final code.

| Check | Result |
|---|---|
| pjdfstest | All 8,798 checks passed |
| xfstests, quick generic group, with default mounts | As [for 0.4.0](release-0.4.0.md#conformance-suites): 169 passed, 462 were skipped, and 003, 394, 504, 564 and 568 failed. The slowest were 346 (918 s) and 129 (498 s) |
| 12,500 new random seeds, from 21,000,001 | Seed 21001887 failed: an idle client of a removed set timed out. That is fixed |
| A random 53 to 55 of the 435 mount tests on Linux 6.1, 6.12 and 6.18 | All passed but one test of the mount helper, which needs the `/etc/fstab` that the guests lacked |

**xfstests** ran in four parts, each with two clusters and its own mount, PID and network namespaces, and took about 35 minutes. There `/proc/sys` was read-only, `drop_caches` and the kernel's log discarded writes,
and `sync` was replaced with `syncfs` of the two mounts. `TEST_DEV` and `SCRATCH_DEV` were the clusters' `client.toml`, with `FSTYP=fuse` and `FUSE_SUBTYP=.shoal`. The suite's `_fs_type` must map `fuseblk.shoal` to `fuse`.

**The guests are slow.** A mount test takes about 100 s of a host's core on average, so the whole suite on three kernels needs about 36 core-hours. A seed takes 0.45 s.

## Upgrade from 0.4.0

`upgrade-loses-projects-and-snapshots` opens a volume that `9c76d03b` wrote: a project with limits, a finished revival, two snapshots, and a kill of every server beside four publishers.
It compares the live tree, the snapshots and each acknowledged file with a record in the fixture. With a changed hash and count in that record it failed, as it should.
A model that tested independently also ran 55 upgrades, 18 of them with a power loss, and found no loss.

## What the fixes cost

`e0efec08` and 0.4.0 ran alternately, three times each, on 32 AMD EPYC cores that ran nothing else. A cell gives the median and the range. The commands are those of [the earlier series](time-profile.md#what-the-fixes-cost).
The virtual CPUs waited 4 to 21 s for the host in the runs of `e0efec08`, and 1 to 11 s in those of 0.4.0.

| Figure | `e0efec08` | 0.4.0 |
|---|--:|--:|
| Main job, publishes/s | 3,175 (3,055 to 3,381) | 3,488 (3,367 to 3,674) |
| Its longest stall, ms | 310 (246 to 558) | 306 (289 to 403) |
| `dd bs=8k`, MB/s | 3.2 (3.2 to 3.4) | 52 (52 to 84) |
| The same with `write_behind` | 63 (57 to 64) | 74 (67 to 75) |
| `dd bs=1M` of 1 GiB, MB/s | 94 (88 to 106) | 571 (547 to 594) |
| The same with `write_behind` | 531 (455 to 535) | 547 (532 to 612) |
