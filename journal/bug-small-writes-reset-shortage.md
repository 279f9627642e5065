# Small writes may withhold ENOSPC from a large request (not reproduced)

**Found by** a model that tested the system independently, from reading.

**Suspected cause.** Any reservation that leaves over 1/4 of the reserve usable resets `SpaceGate::shortage_start_time_`. A larger request that
does not fit would then never see a shortage of 3 s, and would wait instead of failing.

**Attempt.** An append of 64 MiB to a set with less space, while another thread created a small file every 0.2 s, on disks of 64, 96, 128 and 256 MiB. All 6 runs gave
`ENOSPC` within 4 s, as did the 2 runs without small writes.

**Explanation, from reading.** One reservation must exceed 1/4 of the reserve, which is 1/64 of a disk below 16 GiB. A large append reserves space
for each chunk of 1 MiB. A move's batch has up to 8 MiB, so a destination with disks below 512 MiB may be affected. That was not tested. The code is unchanged.
