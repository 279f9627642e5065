# Hosts that start one mapped program stall

Open. Found by a model that tested the mount independently (`concurrent-starts-of-mapped-program-stall`). K122, a load that starves, has the same leases.
While one host has a program mapped through an `O_RDWR` descriptor, its concurrent starts on 8 other mounts took 26 to 77 s instead of 0.2 s. All succeeded.

**Cause.** That mapping needs a writable page lease, so every reader needs a lease too, and leases exclude each other also among readers.
Probably the readers then livelock: an instruction needs two pages, and its mount loses one while it waits for the other. That was not traced.

**Failed attempt.** The leader granted overlapping requests in the order of their arrival. The slowest start of four rounds took 19, 20, 56 and 68 s, against 3 and 77 s in two rounds without it.
So the missing queue is not this stall's cause. The order can also make a write wait behind a request whose recall waits for that write. The 46 s of K122 were not measured with it.

**Rejected on paper.** Ending an idle writable lease at its first recall would free the readers. But a session without a lease does not learn that it has [shared lost stores](bug-fence-loses-sqlite-commit.md).

**Next step.** Let leases share pages that they only read. That changes the logged invariant, the fence and the upgrade of a lease for a write.

**Test.** `caches/concurrent-starts-of-mapped-program-stall` is the expected failure.
