# `s3-gateway-spins-after-change`

Found by a model that tested the S3 recipe independently. After a move of 21 small objects, the idle rclone processes used up to 3 cores, and requests took seconds.

**Cause.** In rclone 1.73 (vfs/dir.go), a directory's cleanup timer restarts with twice the directory cache time while its count of virtual entries, which are recent changes, is not zero. The recipe had `0s`.

**Fix.** The time is `-2562047h47m`. Every listing is older than a negative time, so nothing is cached. Twice that value overflows 64 bits of nanoseconds, which Go defines, to 34 s.
The test measured 3.43 idle cores before and 0.00 after. It will show a release of rclone that computes the timer differently.

**Rejected.** The finder tried `50ms`, which gave one status 500. Any positive time hides changes of other mounts, because it counts from the end of a listing, however slow that was.

**Cost.** rclone keeps a directory's entries in memory for 34 s after their last use.

**Test.** The finder's limit of 40 s for the move depended on the machine's load, so the test measures only CPU time, with a limit of 0.1 cores instead of 0.5.
