# Performance figures before 0.4.0

These are from the earlier commits that they name, on the machine and with the [method](../docs/performance.md#method) of the current figures. The commands name the executable of 0.2.1 `old/shoal`.
Those commits let the kernel cache names, which can give one rename two winners.

## Small files

```sh
sudo BASELINE_SHOAL=old/shoal scripts/compare.sh baseline shoalfs groups=job seconds=20
sudo BASELINE_SHOAL=old/shoal scripts/compare.sh baseline shoalfs groups=deep seconds=10
```

Commit `6dc062a` and 0.2.1 ran alternately, three times each, in closed loops without a warm-up. A cell gives the median and the range.
Files are at depth 5, except for [internal sessions](../docs/benchmarking.md#method), which resolve no path.
No run had an error or a wrong answer. The virtual CPUs together waited 1.6 to 5.5 s for the host in each pass of 90 s or more.

| Workload | Run | Figure | ShoalFS | 0.2.1 |
|---|---|---|---|---|
| Main job: 8 mounts, 128 threads, growth and a killed leader | 20 s | Publishes/s | 5,778 (5,751 to 5,799) | 6,025 (5,974 to 6,073) |
| | | Operations/s | 10,318 (10,264 to 10,455) | 10,810 (10,785 to 10,866) |
| | | Machine CPU for an operation, µs | 1,634 (1,615 to 1,663) | 1,693 (1,683 to 1,698) |
| | | Longest stall, ms | 1,125 (1,113 to 1,706) | 486 (355 to 517) |
| `publish` in one directory: 8 mounts, 128 threads | 10 s | Publishes/s | 3,454 (3,426 to 3,461) | 4,075 (3,891 to 4,076) |
| | | Machine CPU for each, µs | 2,621 (2,600 to 2,675) | 4,206 (4,182 to 4,373) |
| `pipeline`: 8 mounts, 128 threads | 10 s | Steps/s | 16,661 (16,618 to 16,859) | 19,195 (18,721 to 19,715) |
| | | Machine CPU for each, µs | 1,039 (1,022 to 1,040) | 938 (917 to 963) |
| `publish`: one thread | 5 s | Publishes/s | 409 (399 to 416) | 490 (486 to 507) |
| | | Mounts' CPU for each, µs | 606 (606 to 620) | 3,684 (3,500 to 3,725) |
| | | Mounts' cores | 0.25 (0.24 to 0.26) | 1.81 (1.78 to 1.81) |
| `pipeline`: one thread | 5 s | Steps/s | 526 (505 to 573) | 855 (819 to 856) |
| | | Mounts' CPU for each, µs | 803 (723 to 832) | 2,823 (2,709 to 2,845) |
| | | Mounts' cores | 0.42 (0.41 to 0.42) | 2.32 (2.31 to 2.43) |
| `publish`: 256 threads of `libshoal` | 5 s | Publishes/s | 20,546 (20,425 to 21,493) | Not run |
| `publish`: 256 internal sessions | 5 s | Publishes/s | 26,292 (24,085 to 26,369) | 32,424 (31,297 to 33,928) |

## Everyday programs

```sh
sudo BASELINE_SHOAL=old/shoal scripts/compare.sh moosefs shoalfs local baseline groups=programs
```

Seconds of [each program](specifications/benchmarking.md#everyday-programs) at depth 7 or more, at commit `eb6a55c`. **Each figure is one run**, so small differences are undecided.
Every result was correct. The mounts start with empty caches, and ext4 with a warm one. The virtual CPUs waited 2.6 s for the host in 11 minutes.

| Program | ShoalFS | 0.2.1 | MooseFS | ext4 | ShoalFS / MooseFS |
|---|--:|--:|--:|--:|--:|
| `import` | 5.35 | 9.46 | 3.53 | 0.769 | 1.52 |
| `reference` | 0.505 | 2.34 | 0.674 | 0.132 | 0.75 |
| `seek` | 2.21 | 11.5 | 1.13 | 0.045 | 1.96 |
| `mmap` | 0.381 | 1.83 | 0.305 | 0.091 | 1.25 |
| `snakemake` | 7.86 | 6.6 | 6.58 | 2.05 | 1.19 |
| `venv` | 14.2 | 15.3 | 14.4 | 3.61 | 0.99 |
| `hdf5` | 0.452 | 0.38 | 0.452 | 0.203 | 1.00 |
| `zarr` | 2.41 | 3.38 | 4.21 | 0.315 | 0.57 |
| `samtools` | 0.985 | 1.63 | 1.24 | 0.545 | 0.79 |
| `sqlite` | 5.33 | 4.46 | 3.54 | 0.249 | 1.51 |
| `untar` | 6.29 | 4.41 | 6.6 | 0.064 | 0.95 |
| `tar` | 2.5 | 2.09 | 2.84 | 0.04 | 0.88 |
| `clone` | 5.38 | 3.85 | 8.01 | 0.112 | 0.67 |
| `status` | 0.916 | 0.694 | 0.424 | 0.017 | 2.16 |
| `rsync` | 11.9 | 8.86 | 13.6 | 0.189 | 0.88 |
| `cp` | 9.32 | 9.56 | 11.7 | 0.092 | 0.80 |
| `make` | 3.8 | 3.35 | 4.89 | 0.806 | 0.78 |
| `grep` | 1.82 | 1.33 | 2.25 | 0.033 | 0.81 |
| `ls` | 3.67 | 2.03 | 1.51 | 0.051 | 2.43 |
| `du` | 1.31 | 1.24 | 0.555 | 0.033 | 2.36 |
| `find` | 1.35 | 1.28 | 0.474 | 0.024 | 2.85 |
| `chmod` | 1.8 | 1.92 | 1.17 | 0.023 | 1.54 |
| `rm` | 2.08 | 1.53 | 1.27 | 0.233 | 1.64 |
| Geometric mean | 2.54 | 2.89 | 2.15 | 0.14 | 1.18 |
| Mount's CPU time, total | 32.2 | 134 | 31.3 | | 1.03 |

## Trees

```sh
sudo scripts/compare.sh shoalfs groups=trees tree_directories=200
```

One run of commit `eb6a55c`, on 200,000 files of 4 KiB in 200 directories at depth 2.

| Command | Seconds | Files/s |
|---|--:|--:|
| [`shoal cp`](../docs/tree-commands.md) from the local disk | 6.92 | 28,900 |
| `shoal du` | 0.346 | 578,000 |
| `shoal rm -r` | 5.07 | 39,400 |
| `du -a` on a mount, directly after the import | 52.2 | 3,800 |

The figure for `shoal rm -r` omits its locks on ancestors. With them, 20,000 files at depth 6 take 7.4 s instead of 1.6 s on a loaded machine.

## Goals

| Goal | Measured | Result |
|---|---|---|
| Main job: twice the publishes of 0.2.1 | 0.96x | Missed |
| Main job: half the CPU time of 0.2.1 for an operation | 0.97x | Missed |
| A publish: at most 400 µs of the mount's CPU | 606 µs | [Missed](mount-cpu.md) |
| One busy caller: at most 0.4 cores | 0.25 for `publish`; 0.42 for `pipeline`, summed over the mounts | Met for `publish` |
| Programs: three times as fast as MooseFS in the geometric mean | 0.84x | Missed |
| No program over 1.5 times MooseFS's time | 9 of 23 are over; `find` takes 2.85x | Missed |
| An unchanged popular file: within twice ext4's time | `reference` 3.8x and `mmap` 4.2x, including the first fetch | Missed with empty caches |
| `ls -l`, `du` and `find`: at most 0.05 server requests an entry | About 0.55, 0.12 and 0.12 on the programs' 5,000 entries | Missed |
| `du` on a mount: 2 million entries in 60 s | 520 s, extrapolated | Missed |
| `rsync -a`: at most 8 server requests a file | 7.8 | Met |
| `shoal cp`: 20,000 small files a second | 28,900 | Met, in a run of 7 s |
| `shoal rm`: 2 million files in 60 s | 51 s, extrapolated | Not run at that size |

## Release 0.2.1 beside other systems

```sh
sudo scripts/compare.sh      # every system, about 10 minutes
```

These figures were published with 0.2.1 (commit `8569d28`), and **were not measured again**. Runs lasted 3 s, at depth 2, on 4 mounts.
ShoalFS and MooseFS ran three times, and the others once. `WRONG` marks a run with wrong answers.
[The journal](release-0.2.1-figures.md) has the other rows, that release's goals and the machine's limits.

| Through mounts | ShoalFS 0.2.1 | GlusterFS | GlusterFS strict | MooseFS | CephFS |
|---|---|---|---|---|---|
| create/s | 9,529 (9,186 to 9,722) | 1,046 | 621 | 571 (563 to 594) | 418 |
| publish/s | 2,505 (2,448 to 2,610) | 246 | 167 | 478 (462 to 482) | 184 |
| publish/s, 32 mounts | 5,624 (5,260 to 5,824) | 650 | 336 | 517 (513 to 528) | 515 |
| cold stat/s | 36,660 (31,613 to 41,426) | 3,259 | 1,229 | 12,262 (11,472 to 12,658) | 1,699 |
| cold 4 KiB read/s | 16,309 (15,709 to 16,934) | 2,832 | 976 | 3,038 (3,034 to 3,452) | 2,987 |
| rename/s | 3,441 (3,411 to 3,594) | 344 `WRONG` | 279 | 2,344 (2,150 to 2,527) | 565 |
| pipeline steps/s | 14,110 (13,350 to 14,335) | 1,729 `WRONG` | 533 | 1,741 (1,728 to 1,800) `WRONG` | 1,375 |
| stream write, MiB/s | 602 (528 to 651) | 248 | 155 | 420 (210 to 451) | 318 |
| stream read, MiB/s | 1,459 (1,414 to 1,712) | 358 | 411 | 570 (567 to 579) | 393 |
