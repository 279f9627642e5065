# The baseline

The tag `baseline` is commit `3030dd7eb0b698d0d30d670954dcb1b25942a0cf`, the first on which `scripts/demo.sh` passed.
Later versions are measured against it:

```sh
git worktree add ../baseline baseline && ../baseline/scripts/build.sh
sudo BASELINE_SHOAL=$PWD/../baseline/build/bin/shoal scripts/compare.sh baseline shoalfs baseline shoalfs baseline shoalfs
```

The baseline's executable runs its servers, its mounts and the loads through its library. The current executable
generates the loads on its mounts. [docs/performance.md](../docs/performance.md) defines the rows.

## Figures

The baseline and commit `8569d28` ("final") ran alternately, three times each, on one otherwise idle virtual machine (32 AMD
EPYC cores, 125 GiB, one virtual disk). No run had an error or a wrong answer. The virtual CPUs waited 54, 24 and 42 s for the
host in the final commit's runs, and 2, 3 and 3 s in the baseline's. Both count the other systems that ran after
each. The baseline ran without the groups `stream` and `patterns`, and without separate ext4 block groups for its servers.

The last column is an earlier pass: commit `c4c8a6e`, shortly before release 0.2.0, on another machine of the same type, with waits
of 3, 112 and 9 s. Its ratios are to the baseline's runs in that pass.

| Figure | Baseline, each run | Final, each run | Ratio of the medians | 0.2.0, each run (ratio) |
|---|---|---|---|---|
| create/s | 1,852 / 1,735 / 1,675 | 9,722 / 9,529 / 9,186 | 5.49 | 9,250 / 6,807 / 9,278 (5.74) |
| publish/s | 880 / 896 / 874 | 2,505 / 2,448 / 2,610 | 2.85 | 2,575 / 2,471 / 2,566 (2.98) |
| CPU for a publish, µs | 5,451 / 5,185 / 5,112 | 4,687 / 4,754 / 4,479 | 0.90 | 4,636 / 4,746 / 4,549 (0.85) |
| create/s, 32 mounts | 6,256 / 6,022 / 6,210 | 13,808 / 16,149 / 18,175 | 2.60 | 19,910 / 9,325 / 20,538 (3.32) |
| publish/s, 32 mounts | 2,477 / 2,515 / 2,752 | 5,624 / 5,260 / 5,824 | 2.24 | 6,562 / 3,104 / 7,063 (2.73) |
| create, 1 thread, p50 ms | 2.72 / 2.56 / 2.82 | 1.07 / 1.1 / 1.08 | 0.40 | 1.39 / 1.39 / 1.25 (0.43) |
| publish, 1 thread, p50 ms | 4.52 / 4.72 / 4.85 | 1.7 / 1.82 / 1.64 | 0.36 | 2.23 / 2.13 / 1.87 (0.38) |
| cold stat/s | 19,410 / 19,898 / 22,056 | 36,660 / 41,426 / 31,613 | 1.84 | 33,377 / 35,702 / 40,302 (1.99) |
| missing stat/s | 30,923 / 33,963 / 36,940 | 60,832 / 65,621 / 61,897 | 1.82 | 60,387 / 62,277 / 67,289 (2.01) |
| cold 4 KiB read/s | 10,317 / 11,480 / 11,911 | 16,934 / 15,709 / 16,309 | 1.42 | 17,557 / 17,160 / 15,733 (1.56) |
| readdir, entries/s | 1,084,694 / 1,081,449 / 762,510 | 3,486,315 / 4,167,830 / 4,026,831 | 3.72 | 4,256,004 / 2,814,634 / 3,808,839 (3.71) |
| rename/s | 1,040 / 955 / 941 | 3,441 / 3,411 / 3,594 | 3.60 | 3,616 / 3,369 / 3,410 (3.73) |
| unlink/s | 1,985 / 1,711 / 1,614 | 4,250 / 4,418 / 4,441 | 2.58 | 4,523 / 4,249 / 4,418 (2.79) |
| mkdir/s | 1,631 / 1,609 / 1,602 | 4,384 / 4,496 / 4,789 | 2.79 | 4,774 / 4,797 / 4,818 (3.16) |
| pipeline steps/s | 8,900 / 8,448 / 8,622 | 14,110 / 13,350 / 14,335 | 1.64 | 15,101 / 10,389 / 12,447 (1.56) |
| library create/s | 37,557 / 35,239 / 38,945 | 26,766 / 35,100 / 64,301 | 0.93 | 55,428 / 49,872 / 57,177 (1.56) |
| library publish/s | 18,162 / 16,973 / 19,089 | 36,512 / 24,249 / 38,452 | 2.01 | 41,541 / 31,859 / 34,214 (2.10) |
| CPU for a library publish, µs | 521 / 560 / 515 | 331 / 337 / 371 | 0.65 | 319 / 369 / 410 (0.62) |
| p99 at half of the peak rate, wide directory, ms | 69.2 / 96.5 / 71.3 | 19.4 / 74.4 / 12.2 | 0.27 | 19.4 / 58.7 / 20.2 (0.23) |
| p99 at half of the peak rate, new directory, ms | 128 / 149 / 224 | 22.3 / 23.3 / 24.1 | 0.16 | 21.8 / 45.1 / 25.2 (0.10) |
| p99 at 2,000 publishes/s, ms | 27.5 / 33.3 / 21.8 | 5.31 / 9.18 / 3.41 | 0.19 | 7.73 / 7.01 / 6.69 (0.15) |
| p99 at 2,000 publishes/s beside a stream, ms | 19.4 / 21.5 / 18.6 | 10.6 / 29.9 / 11.5 | 0.59 | 9.31 / 19.7 / 11.7 (0.46) |
| that stream, MiB/s | 85 / 81.5 / 90.4 | 225 / 91.2 / 238 | 2.65 | 260 / 194 / 237 (3.35) |
| main job, library: rate during growth / steady | 1.01 / 1.02 / 0.991 | 1.01 / 1.01 / 1.02 | 1.00 | 1 / 0.986 / 0.99 (0.98) |
| main job, library: p99 ms | 201 / 294 / 99.6 | 14.5 / 25.4 / 12.2 | 0.07 | 19.1 / 12.2 / 13 (0.06) |
| main job, library: p99.9 ms | 411 / 428 / 340 | 128 / 151 / 84.9 | 0.31 | 131 / 105 / 80.7 (0.28) |
| main job, library: maximum latency, ms | 463 / 479 / 394 | 170 / 186 / 120 | 0.37 | 169 / 154 / 115 (0.34) |
| main job, mounts: rate during growth / steady | 1.03 / 0.995 / 0.984 | 1.02 / 0.982 / 0.952 | 0.99 | 0.818 / 0.895 / 0.91 (0.87) |
| main job, mounts: p99 ms | 394 / 369 / 323 | 17 / 16.3 / 39.8 | 0.05 | 21.5 / 14.7 / 12.5 (0.04) |
| main job, mounts: p99.9 ms | 449 / 461 / 394 | 306 / 145 / 348 | 0.68 | 157 / 185 / 145 (0.35) |
| main job, mounts: longest stall, ms | 446 / 440 / 394 | 407 / 154 / 455 | 0.93 | 208 / 270 / 312 (0.57) |
| main job, closed loop: operations/s | 23,812 / 24,845 / 25,147 | 43,870 / 47,204 / 44,374 | 1.79 | 42,579 / 34,835 / 32,382 (1.53) |
| main job, closed loop: rate during growth / steady | 0.871 / 0.826 / 0.809 | 0.929 / 0.918 / 0.967 | 1.12 | 0.803 / 0.788 / 0.712 (0.99) |
| main job, closed loop: duration of the growth, s | 4.42 / 2.65 / 2.05 | 7.67 / 5.85 / 8.49 | 2.89 | 28.6 / 24.3 / 56.7 (5.10) |

What did not improve on the baseline:

- Growth under the closed loop takes 2.9 times as long, under a job whose rate is 1.8 times as high. In 0.2.0 it took 24 to 57 s,
  a regression from 8.5 to 9.2 s at `eaa6994`. [rebalance.md](rebalance.md) has the diagnosis and the fix. It also
  [explains](rebalance.md#the-open-loop-through-mounts) the mounts' 82% to 91% during growth in 0.2.0, a sample of two seconds.
- The library's create rate was below the baseline's in two of three runs, and above every run of 0.2.0 in the third.
- The mounts' longest stall, with a leader killed, was as long as the baseline's in two of three runs.

Medians that are notably worse than in the 0.2.0 column:

| Figure | 0.2.0 | Final | The baseline in the same two passes |
|---|--:|--:|---|
| library create/s | 55,428 | 35,100 | 35,602, then 37,557 |
| create/s, 32 mounts | 19,910 | 16,149 | 6,006, then 6,210 |
| publish/s, 32 mounts | 6,562 | 5,624 | 2,400, then 2,515 |
| main job, mounts: p99.9 ms | 157 | 306 | 445, then 449 |
| main job, mounts: longest stall, ms | 270 | 407 | 472, then 440 |

The main job's other tail latencies rose by 10% to 22%, and other rates fell by at most 6%. In all these rows the ranges overlap, and the two versions did
not run alternately, but [later runs](#against-release-020) were, except for the main job. The causes were not investigated. This machine's disk wrote 1,416 MiB/s
against 1,865.

The median p99 beside a stream is unchanged, but it now misses its goal of twice the p99 alone, which fell from 7.0 to 5.3 ms.

The baseline's p99 is higher alone than beside a stream. The run alone directly follows the heavier runs, so it may
include their background work; that was not investigated.

An earlier side-by-side pass, at commit `80134a0` on another machine of the same type, gave 873 renames, 855 unlinks and
832 mkdirs a second, a third of MooseFS's rates. The host was contended in that pass (the virtual CPUs waited 65 s for
ShoalFS, and 74 and 171 s for GlusterFS), and GlusterFS created only 680 files a second, or 225 when strict, against
1,027 and 688 later. Ratios from such a pass flatter whichever system ran while the host was quiet.

## What went wrong in measuring

- Checking publishes from another mount during the run was unfair to CephFS. There, opening a file that another mount
  had just renamed took up to 5 s (seen with `strace`), and one 1 s run needed 88 s to verify. The publish runs now
  leave every check until all mounts have been replaced.
- The final check of a run reads every file from another mount, so a later "cold" run on those files would hit caches.
  Hence `--defer-verification`.
- In a 3 s closed loop, the operations that are in flight at the end are a large share of a slow system's work: 256
  clients against about 1,000 publishes. Rates therefore omit the first second, while the queues fill.
- The baseline's `longest_stall_ms` is the longest time in which no operation completed, and the present one is the longest single
  operation. Through the library, only `max_ms` is comparable between the two.
- An open loop below the peak rate completes whatever is offered, so its ratio of growth to steady rate is about 1 whatever
  growth costs. The closed-loop run was added for that ratio.
- A first trace of 0.2.0's slow growth, on a busy machine and without `--files 100`, excluded only the usage survey (60 ms). The four
  moves took 15 s, at about 35 MiB/s, and the job kept about 95% of its rate. Finding the causes took a
  [trace of every batch](rebalance.md#problem).

## Against release 0.2.0

The library's creates and the rates through 32 mounts looked lower than 0.2.0's on another machine. Four alternating runs on one machine show no
regression. In the last run of 0.2.1 the virtual CPUs waited 16 s for the host, against at most 3.4 s in the others.

| Figure | 0.2.0 | 0.2.1 |
|---|---|---|
| create/s, 32 mounts | 19,304 / 18,625 / 20,347 / 20,353 | 20,272 / 19,885 / 21,119 / 14,311 |
| publish/s, 32 mounts | 6,947 / 6,357 / 6,840 / 6,782 | 7,264 / 6,927 / 7,092 / 4,711 |
| library create/s | 63,650 / 69,969 / 74,269 / 67,674 | 72,145 / 74,633 / 78,197 / 54,364 |
| library publish/s | 41,172 / 41,598 / 43,582 / 42,050 | 45,111 / 45,576 / 47,789 / 22,858 |
| CPU for a library publish, µs | 311 / 294 / 294 / 302 | 271 / 274 / 268 / 457 |
| p99 at half of the peak rate, ms | 16.3 / 22 / 17 / 18.1 | 14.9 / 13.8 / 15.9 / 8.3 |
| p99 at 2,000 publishes/s, ms | 7.9 / 7.0 / 6.6 / 10.5 | 4.5 / 4.4 / 4.0 / 6.0 |
