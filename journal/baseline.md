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

The baseline and commit `eaa6994` ran alternately, three times each, on one otherwise idle virtual machine (32 AMD EPYC
cores, 125 GiB, one virtual disk). No run had an error or a wrong answer. The virtual CPUs waited 1.9, 1.1 and 6.3 s for the
host in the baseline's runs, and 1.5, 2.2 and 3.0 s in the others. The baseline ran without the groups `stream`, `wide`
and `patterns`.

| Figure | Baseline, each run | `eaa6994`, each run | Ratio of the medians |
|---|---|---|---|
| create/s | 1,767 / 1,662 / 1,515 | 2,451 / 2,297 / 2,533 | 1.47 |
| publish/s | 864 / 865 / 835 | 1,239 / 1,162 / 1,160 | 1.34 |
| CPU for a publish, µs | 5,618 / 5,613 / 5,364 | 5,996 / 6,045 / 6,153 | 1.08 |
| create, 1 thread, p50 ms | 3.24 / 3.28 / 3.08 | 1.84 / 2.03 / 2.1 | 0.63 |
| publish, 1 thread, p50 ms | 6.29 / 5.57 / 5.51 | 2.95 / 3.47 / 3.57 | 0.62 |
| cold stat/s | 19,936 / 20,983 / 18,206 | 23,868 / 30,512 / 33,101 | 1.53 |
| missing stat/s | 30,499 / 32,956 / 28,340 | 58,311 / 57,056 / 56,772 | 1.87 |
| cold 4 KiB read/s | 9,907 / 11,105 / 8,707 | 15,481 / 15,500 / 13,512 | 1.56 |
| readdir, entries/s | 949,126 / 1,208,784 / 935,660 | 1,098,521 / 997,520 / 1,159,773 | 1.16 |
| rename/s | 966 / 940 / 889 | 2,179 / 1,977 / 1,919 | 2.10 |
| unlink/s | 1,788 / 1,695 / 1,673 | 3,168 / 2,662 / 2,799 | 1.65 |
| mkdir/s | 1,885 / 1,523 / 1,611 | 3,466 / 2,965 / 3,013 | 1.87 |
| pipeline steps/s | 7,472 / 8,574 / 8,088 | 13,798 / 12,919 / 13,076 | 1.62 |
| library create/s | 36,022 / 33,823 / 36,276 | 52,259 / 52,048 / 42,947 | 1.44 |
| library publish/s | 14,399 / 17,581 / 17,360 | 31,899 / 27,472 / 30,727 | 1.77 |
| CPU for a library publish, µs | 707 / 610 / 619 | 379 / 403 / 376 | 0.61 |
| p99 at half of the peak rate, wide directory, ms | 48.2 / 252 / 81.8 | 31.2 / 29.6 / 108 | 0.38 |
| p99 at half of the peak rate, new directory, ms | 130 / 114 / 143 | 147 / 115 / 70.3 | 0.88 |
| p99 at 2,000 publishes/s, ms | 46.1 / 45.1 / 37.2 | 8.65 / 8.78 / 8.78 | 0.19 |
| p99 at 2,000 publishes/s beside a stream, ms | 24.1 / 23.6 / 21.5 | 41.4 / 41.4 / 44.6 | 1.75 |
| that stream, MiB/s | 73.9 / 80.4 / 78 | 401 / 402 / 444 | 5.15 |
| main job, library: rate during growth / steady | 0.991 / 0.997 / 0.948 | 1.01 / 0.991 / 0.989 | 1.00 |
| main job, library: p99 ms | 212 / 222 / 254 | 178 / 189 / 64 | 0.80 |
| main job, library: p99.9 ms | 419 / 403 / 407 | 365 / 369 / 336 | 0.90 |
| main job, library: maximum latency, ms | 447 / 450 / 490 | 412 / 420 / 387 | 0.92 |
| main job, mounts: rate during growth / steady | 1.02 / 0.999 / 0.96 | 1.02 / 0.918 / 0.969 | 0.97 |
| main job, mounts: p99 ms | 407 / 394 / 407 | 172 / 260 / 231 | 0.57 |
| main job, mounts: p99.9 ms | 470 / 457 / 474 | 319 / 386 / 365 | 0.78 |
| main job, mounts: longest stall, ms | 465 / 455 / 464 | 355 / 433 / 372 | 0.80 |
| main job, closed loop: operations/s | 23,905 / 24,693 / 23,415 | 34,487 / 29,944 / 32,663 | 1.37 |
| main job, closed loop: rate during growth / steady | 0.826 / 0.818 / 0.813 | 0.901 / 1.01 / 0.932 | 1.14 |
| main job, closed loop: duration of the growth, s | 5.24 / 2.16 / 3.44 | 8.62 / 8.49 / 9.22 | 2.51 |

What did not improve:

- The p99 beside a stream is 1.75 times the baseline's, although beside a stream five times as fast.
- Growth under the closed loop takes 2.5 times as long. The job's rate is higher, so there is also more data to move.
- A publish through mounts costs 8% more CPU. Readdir, and the p99 in a new directory, are within the noise.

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
