# The baseline

The tag `baseline` is commit `3030dd7eb0b698d0d30d670954dcb1b25942a0cf`, the first on which `scripts/demo.sh` passed.
Later versions are measured against it:

```sh
git worktree add ../baseline baseline && ../baseline/scripts/build.sh
sudo BASELINE_SHOAL=$PWD/../baseline/build/bin/shoal scripts/compare.sh baseline shoalfs baseline shoalfs baseline shoalfs
```

The baseline's executable runs its servers, its mounts and the loads through its library. The current executable
generates the loads on its mounts. [docs/performance.md](../docs/performance.md) defines the rows.

## What went wrong in measuring

- Checking publishes from another mount during the run was unfair to CephFS. There, opening a file that another mount
  had just renamed took up to 5 s (seen with `strace`), and one 1 s run needed 88 s to verify. The publish runs now
  leave every check until all mounts have been replaced.
- The final check of a run reads every file from another mount, so a later "cold" run on those files would hit caches.
  Hence `--defer-verification`.
- In a 3 s closed loop, the operations that are in flight at the end are a large share of a slow system's work: 256
  clients against about 1,000 publishes. Rates therefore omit the first second, while the queues fill.
- The baseline's `longest_stall_ms` is the longest time in which no operation completed, and today's is the longest single
  operation. Through the library, only `max_ms` is comparable between the two.
- An open loop below the peak rate completes whatever is offered, so its ratio of growth to steady rate is about 1 whatever
  growth costs. The closed-loop run was added for that ratio.
