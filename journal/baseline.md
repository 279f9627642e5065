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

The baseline and commit `c4c8a6e` ("final") ran alternately, three times each, on one otherwise idle virtual machine (32 AMD
EPYC cores, 125 GiB, one virtual disk). No run had an error or a wrong answer. The virtual CPUs waited 3, 112 and 9 s for the
host in the final commit's runs. They waited 17, 109 and 88 s in the baseline's, counting the other systems that ran before
each. The baseline ran without the groups `stream` and `patterns`.

| Figure | Baseline, each run | Final, each run | Ratio of the medians |
|---|---|---|---|
| create/s | 1,611 / 1,676 / 1,604 | 9,250 / 6,807 / 9,278 | 5.74 |
| publish/s | 858 / 860 / 882 | 2,575 / 2,471 / 2,566 | 2.98 |
| CPU for a publish, µs | 5,599 / 5,393 / 5,428 | 4,636 / 4,746 / 4,549 | 0.85 |
| create/s, 32 mounts | 5,856 / 6,006 / 6,286 | 19,910 / 9,325 / 20,538 | 3.32 |
| publish/s, 32 mounts | 2,393 / 2,436 / 2,400 | 6,562 / 3,104 / 7,063 | 2.73 |
| create, 1 thread, p50 ms | 3.24 / 3.08 / 3.28 | 1.39 / 1.39 / 1.25 | 0.43 |
| publish, 1 thread, p50 ms | 6.29 / 5.57 / 5.31 | 2.23 / 2.13 / 1.87 | 0.38 |
| cold stat/s | 18,570 / 17,455 / 17,902 | 33,377 / 35,702 / 40,302 | 1.99 |
| missing stat/s | 30,933 / 29,304 / 32,672 | 60,387 / 62,277 / 67,289 | 2.01 |
| cold 4 KiB read/s | 10,543 / 11,015 / 12,258 | 17,557 / 17,160 / 15,733 | 1.56 |
| readdir, entries/s | 999,490 / 1,027,326 / 1,095,855 | 4,256,004 / 2,814,634 / 3,808,839 | 3.71 |
| rename/s | 914 / 985 / 903 | 3,616 / 3,369 / 3,410 | 3.73 |
| unlink/s | 1,525 / 1,802 / 1,586 | 4,523 / 4,249 / 4,418 | 2.79 |
| mkdir/s | 1,518 / 1,516 / 1,606 | 4,774 / 4,797 / 4,818 | 3.16 |
| pipeline steps/s | 7,964 / 7,777 / 8,370 | 15,101 / 10,389 / 12,447 | 1.56 |
| library create/s | 35,602 / 37,102 / 33,767 | 55,428 / 49,872 / 57,177 | 1.56 |
| library publish/s | 16,716 / 16,260 / 16,029 | 41,541 / 31,859 / 34,214 | 2.10 |
| CPU for a library publish, µs | 598 / 576 / 631 | 319 / 369 / 410 | 0.62 |
| p99 at half of the peak rate, wide directory, ms | 75.5 / 118 / 87 | 19.4 / 58.7 / 20.2 | 0.23 |
| p99 at half of the peak rate, new directory, ms | 254 / 306 / 239 | 21.8 / 45.1 / 25.2 | 0.10 |
| p99 at 2,000 publishes/s, ms | 53 / 32 / 47.7 | 7.73 / 7.01 / 6.69 | 0.15 |
| p99 at 2,000 publishes/s beside a stream, ms | 23.1 / 32.8 / 25.7 | 9.31 / 19.7 / 11.7 | 0.46 |
| that stream, MiB/s | 69.5 / 70.7 / 78.6 | 260 / 194 / 237 | 3.35 |
| main job, library: rate during growth / steady | 1.01 / 1.01 / 0.991 | 1 / 0.986 / 0.99 | 0.98 |
| main job, library: p99 ms | 258 / 161 / 229 | 19.1 / 12.2 / 13 | 0.06 |
| main job, library: p99.9 ms | 407 / 369 / 377 | 131 / 105 / 80.7 | 0.28 |
| main job, library: maximum latency, ms | 457 / 463 / 431 | 169 / 154 / 115 | 0.34 |
| main job, mounts: rate during growth / steady | 1.04 / 1.03 / 0.967 | 0.818 / 0.895 / 0.91 | 0.87 |
| main job, mounts: p99 ms | 403 / 466 / 331 | 21.5 / 14.7 / 12.5 | 0.04 |
| main job, mounts: p99.9 ms | 445 / 570 / 403 | 157 / 185 / 145 | 0.35 |
| main job, mounts: longest stall, ms | 484 / 472 / 409 | 208 / 270 / 312 | 0.57 |
| main job, closed loop: operations/s | 25,875 / 15,738 / 22,807 | 42,579 / 34,835 / 32,382 | 1.53 |
| main job, closed loop: rate during growth / steady | 0.839 / 0.797 / 0.767 | 0.803 / 0.788 / 0.712 | 0.99 |
| main job, closed loop: duration of the growth, s | 2.81 / 5.71 / 5.61 | 28.6 / 24.3 / 56.7 | 5.10 |

What did not improve:

- Growth under the closed loop takes 5 times as long, while the job's rate is only 1.5 times as high. The job keeps 79% of
  its rate, as in the baseline. At `eaa6994`, on another machine of this type, growth took 8.5 to 9.2 s and the job kept
  90% to 101%. The cause of that regression was not investigated.
- In the open loop, the mounts' rate during growth is 82% to 91% of their steady rate, against 97% to 104%, although their
  p99 is far lower. That was not investigated either.
- The contended run halved the rates through 32 mounts, where the baseline's hardly changed between runs.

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

One closed-loop growth was then traced on a busy machine, without `--files 100`. The usage survey took 60 ms, so it does not explain
the duration: the four moves took 15 s, at about 35 MiB/s, and the job kept about 95% of its rate. The throttle is unchanged, and the
job now writes half again as fast into the slots that are being copied. That is our guess for the cause; it is not confirmed.
