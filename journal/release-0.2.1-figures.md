# The figures and goals of release 0.2.1

[Performance](../docs/performance.md#method) defines the rows. That release labelled its internal sessions "library". They keep directory ids
and resolve no path, so their rates are not those of `libshoal`. The labels here are corrected.

## Results

Commit `8569d28`, on an otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, Linux 6.18, Debian 12, and one
virtual disk with ext4. All systems ran back to back within 23 minutes. ShoalFS, its first version (the
[baseline](baseline.md)) and MooseFS ran alternately three times each, and the other systems once. Neither
version of ShoalFS had an error or a wrong answer. A cell gives the median and the range.

The host has other tenants. The 32 virtual CPUs together waited 120 s for it in the 13 minutes of ShoalFS, GlusterFS and
CephFS, and 8 s in the 10 minutes of the baseline, MooseFS and the machine's limits.

| Through mounts | ShoalFS | Baseline | GlusterFS | GlusterFS strict | MooseFS | CephFS |
|---|---|---|---|---|---|---|
| create/s | 9,529 (9,186 to 9,722) | 1,735 (1,675 to 1,852) | 1,046 | 621 | 571 (563 to 594) | 418 |
| publish/s | 2,505 (2,448 to 2,610) | 880 (874 to 896) | 246 | 167 | 478 (462 to 482) | 184 |
| CPU for a publish, µs | 4,687 (4,479 to 4,754) | 5,185 (5,112 to 5,451) | 39,613 | 94,874 | 6,516 (6,170 to 6,993) | 21,922 |
| create/s, 32 mounts | 16,149 (13,808 to 18,175) | 6,210 (6,022 to 6,256) | 1,694 | 954 | 607 (552 to 646) | 982 |
| publish/s, 32 mounts | 5,624 (5,260 to 5,824) | 2,515 (2,477 to 2,752) | 650 | 336 | 517 (513 to 528) | 515 |
| create, 1 thread, p50 ms | 1.08 (1.07 to 1.1) | 2.72 (2.56 to 2.82) | 6.62 | 12.2 | 4.03 (3.9 to 4.13) | 7.93 |
| publish, 1 thread, p50 ms | 1.7 (1.64 to 1.82) | 4.72 (4.52 to 4.85) | 17.6 | 31.2 | 4.85 (4.78 to 5.18) | 9.18 |
| cold stat/s | 36,660 (31,613 to 41,426) | 19,898 (19,410 to 22,056) | 3,259 | 1,229 | 12,262 (11,472 to 12,658) | 1,699 |
| missing stat/s | 61,897 (60,832 to 65,621) | 33,963 (30,923 to 36,940) | 3,760 | 1,181 | 13,183 (12,320 to 13,350) | 4,666 |
| cold 4 KiB read/s | 16,309 (15,709 to 16,934) | 11,480 (10,317 to 11,911) | 2,832 | 976 | 3,038 (3,034 to 3,452) | 2,987 |
| readdir, entries/s | 4,026,831 (3,486,315 to 4,167,830) | 1,081,449 (762,510 to 1,084,694) | 73,014 | 82,277 | 1,752,336 (1,631,105 to 1,820,111) | 206,349 |
| rename/s | 3,441 (3,411 to 3,594) | 955 (941 to 1,040) | 344 `WRONG` | 279 | 2,344 (2,150 to 2,527) | 565 |
| unlink/s | 4,418 (4,250 to 4,441) | 1,711 (1,614 to 1,985) | 919 `WRONG` | 736 | 2,863 (2,632 to 3,006) | 564 |
| mkdir/s | 4,496 (4,384 to 4,789) | 1,609 (1,602 to 1,631) | 341 | 327 | 2,620 (2,612 to 2,763) | 500 |
| pipeline steps/s | 14,110 (13,350 to 14,335) | 8,622 (8,448 to 8,900) | 1,729 `WRONG` | 533 | 1,741 (1,728 to 1,800) `WRONG` | 1,375 |
| stream write, MiB/s | 602 (528 to 651) | Not run | 248 | 155 | 420 (210 to 451) | 318 |
| stream read, MiB/s | 1,459 (1,414 to 1,712) | Not run | 358 | 411 | 570 (567 to 579) | 393 |

`WRONG` marks a run with wrong answers. The runs are short and noisy, so treat a ratio within 30% of its goal as undecided.

| ShoalFS only; latency is from an open loop | ShoalFS | Baseline |
|---|---|---|
| internal sessions, create/s | 35,100 (26,766 to 64,301) | 37,557 (35,239 to 38,945) |
| internal sessions, publish/s | 36,512 (24,249 to 38,452) | 18,162 (16,973 to 19,089) |
| CPU for an internal session's publish, µs | 337 (331 to 371) | 521 (515 to 560) |
| p99 at half of the peak rate, wide directory, ms | 19.4 (12.2 to 74.4) | 71.3 (69.2 to 96.5) |
| p99 at half of the peak rate, new directory, ms | 23.3 (22.3 to 24.1) | 149 (128 to 224) |
| p99 at 2,000 publishes/s, ms | 5.31 (3.41 to 9.18) | 27.5 (21.8 to 33.3) |
| p99 at 2,000 publishes/s beside a stream, ms | 11.5 (10.6 to 29.9) | 19.4 (18.6 to 21.5) |
| that stream, MiB/s | 225 (91.2 to 238) | 85 (81.5 to 90.4) |
| main job, internal sessions: rate during growth / steady | 1.01 (1.01 to 1.02) | 1.01 (0.991 to 1.02) |
| main job, internal sessions: p99 ms | 14.5 (12.2 to 25.4) | 201 (99.6 to 294) |
| main job, internal sessions: p99.9 ms | 128 (84.9 to 151) | 411 (340 to 428) |
| main job, internal sessions: maximum latency, ms | 170 (120 to 186) | 463 (394 to 479) |
| main job, mounts: rate during growth / steady | 0.982 (0.952 to 1.02) | 0.995 (0.984 to 1.03) |
| main job, mounts: p99 ms | 17 (16.3 to 39.8) | 369 (323 to 394) |
| main job, mounts: p99.9 ms | 306 (145 to 348) | 449 (394 to 461) |
| main job, mounts: longest stall, ms | 407 (154 to 455) | 440 (394 to 446) |
| main job, closed loop: operations/s | 44,374 (43,870 to 47,204) | 24,845 (23,812 to 25,147) |
| main job, closed loop: rate during growth / steady | 0.929 (0.918 to 0.967) | 0.826 (0.809 to 0.871) |
| main job, closed loop: duration of the growth, s | 7.67 (5.85 to 8.49) | 2.65 (2.05 to 4.42) |

The internal sessions' create rate varied by a factor of 2.4, and its median is below the baseline's. The cause is
[not known](baseline.md#figures).

| Publishes a second by temporary name | `NAME.tmp` | `.NAME.XXXXXX` | `tmpXXXXXXXX` |
|---|---|---|---|
| 4 mounts | 2,454 (2,324 to 2,492) | 2,511 (1,989 to 2,777) | 2,425 (2,384 to 2,567) |
| Internal sessions | 43,547 (33,168 to 47,113) | 47,754 (26,543 to 50,636) | 32,757 (23,147 to 34,562) |

## Goals

A ratio compares ShoalFS's median with that of the best other system. For lookups and reads, that excludes default
GlusterFS, which is not coherent. Internal sessions are compared with the other systems' 4 mounts. The result follows the median.

| Goal | Measured | Result |
|---|---|---|
| Create through 4 mounts, 3x | 9.1x GlusterFS | Met |
| Publish through 4 mounts, 3x | 5.2x MooseFS | Met |
| Create through 32 mounts, 5x | 9.5x GlusterFS; 8.2x in the worst run | Met |
| Publish through 32 mounts, 5x | 8.7x GlusterFS; 8.1x in the worst run | Met |
| Create through internal sessions, 30x | 34x GlusterFS; 26x in the worst run | Met narrowly |
| Publish through internal sessions, 30x | 76x MooseFS; 51x in the worst run; 69x with the slowest temporary names | Met |
| At most 250 µs of CPU for a publish | 337 µs through internal sessions; 4,687 µs through 4 mounts | [Missed](library-latency.md#cpu-time) |
| One thread's publish latency at most a third | 0.35 of MooseFS's; 0.38 in the worst run | [Missed narrowly](reply-thread.md#one-caller) |
| p99 under 10 ms at half of the peak rate | 19 ms, and 74 ms in the worst run; 23 ms in a new directory, which widens during the run | [Missed](library-latency.md) |
| Main job during growth at least 80% of its steady rate | 93% in a closed loop; 92% in the worst run. At a fixed offered rate, 101% through internal sessions and 98% through mounts | Met |
| Stat, 2x | 3.0x MooseFS | Met |
| Stat of a missing name, 2x | 4.7x MooseFS | Met |
| Small read, 2x | 5.4x MooseFS | Met |
| Readdir, 2x | 2.3x MooseFS, on a listing about 17 times as long; 1.99x in the worst run | Met narrowly |
| Mkdir, rename and unlink, 2x each | 1.7x, 1.5x and 1.5x MooseFS, whose master is not replicated; at least 6.0x GlusterFS strict and CephFS | [Missed](reply-thread.md#many-callers) |
| `pipeline`, 3x | 8.1x MooseFS; 10x CephFS, the best without wrong answers | Met |
| Streaming write, 1.5x or 80% of the disk's limit at three copies | 1.4x MooseFS; 1.3x in the worst run. Every run exceeded the [computed limit](#rooflines), which is therefore too low. Against the disks of two other machines of this type, it would be 97% and 76% | Ratio missed; share of the limit undecided |
| Streaming read, 1.5x or 80% of the disk's limit | 2.6x MooseFS; 79% of the limit | Met |
| Small-file p99 within 2x beside a stream | 2.2x; 2.0x, 3.3x and 3.4x in the single runs. The stream paces itself meanwhile, to 37% of its rate alone | [Missed](library-latency.md#result) |
| Streams and popular files use every replica's bandwidth | On 3 machines with [capped links](streaming.md#capped-links), one stream reads 89% of all three links, and four readers of one file 96%. 512 readers of a 1 MiB file get 57%, where plain TCP gets 60%. On 6 machines with 3 servers each, a stream writes 75% of the links' limit at three copies; with one server each, 45% | Met for reads; missed for writes |

## Rooflines

| Limit of the machine, one run | Measured |
|---|---|
| Overwrite 4 KiB and `fdatasync`, 1 writer | 6,793/s, mean 0.15 ms |
| The same, 3 writers | 12,414/s, mean 0.24 ms |
| The same, 12 writers | 22,649/s, mean 0.53 ms |
| Sequential write and read, `O_DIRECT`, 3 streams | 1,416 and 1,836 MiB/s |
| Loopback TCP round trip, 128 bytes, p50 | 93 µs |

These limits are computed from that table. They leave out CPU time and the FUSE round trips.

| Path | Limit | Measured |
|---|---|---|
| [One commit](commit.md): round trips to the leader and to a follower, and a sync among 3 writers | 0.43 ms | |
| One thread's publish: at least two commits in sequence, for the fsync and the rename | 0.86 ms | 1.7 ms |
| Create in one directory: each of 4 mounts holds the kernel's directory lock across a lookup, and [commits outside it](directory-lock.md) | 43,000/s | 22% of it |
| Mkdir, rename or unlink in one directory: each of 4 mounts holds that lock across a commit | 9,300/s | 37% to 48% of it |
| Publish in one directory: each of 4 mounts holds that lock across the create's lookup and the rename's commit | 7,700/s | 33% of it |
| An internal session's publish: 32 cores at the measured CPU cost | 95,000/s | 38% of it |
| Streaming write: a third of the disk's bandwidth | 472 MiB/s | 128% of it |
| Streaming read: the disk's bandwidth | 1,836 MiB/s | 79% of it |

The streaming write exceeds its computed limit. Either this one run understates the disk's bandwidth, or the third replicas,
which a sync does not wait for, lag behind. Two other machines of this type wrote 1,865 and 2,384 MiB/s, and the first read 2,368.

## Kernel permission checks, before kernel caching

The checks added requests for each path component. Release 0.2.1 and commit `4ddd0f9` ran alternately three times, on an idle 32-core virtual machine
with 12 servers. The mounts ran 128 threads in all, in a directory four levels below the root. A cell gives the median and the range.

| Operations a second | Run | 0.2.1 | `4ddd0f9` |
|---|---|---|---|
| `publish`, internal sessions | 10 s | 31,702 (27,538 to 32,405) | 30,023 (26,507 to 34,005) |
| `publish`, 8 mounts | 6 s | 3,505 (3,105 to 4,111) | 2,684 (2,520 to 2,748) |
| `mixed --large-file-size 4MiB`, 8 mounts | 10 s | 10,645 (8,477 to 10,869) | 6,134 (5,119 to 6,491) |
| `pipeline`, 8 mounts | 6 s | 17,473 (15,314 to 17,570) | 7,987 (7,865 to 8,265) |
