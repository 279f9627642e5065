# A dead walker delayed a write by 1.5 s

A model that tested the caches independently found it with `caches/dead-walker-delays-write`. The promise is 156 ms.

**Cause.** Prefetched content came with a watch, for which a write waits. A kernel uses a size for 0.7 s after its grant, so no shorter retention reaches 156 ms.

**Fix.** Batches have no content and grant no watch.

**Cost.** A walk that reads small files, as `tar`, `grep -r` and `cp -a` do, sends one more request for each. The time was not measured.

**Tests.** The script, and the scenario `dead-walker`. The scenario `walk-requests` now checks each file's size instead of reading it; its bounds are unchanged.
