# mmap with MAP_POPULATE does not return while reads fail (open)

Found by a model that used a mapping on a stopped set.

**Symptom.** With a `request_timeout` of 5 s and all storage servers killed, a load raised `SIGBUS` after 15 s, but `mmap` had not returned after 90 s.
After lost stores each read fails at once, and the mount logged 49 MB in 5 s.

**Cause.** In Linux 6.12, `filemap_fault` discards the read's error and returns `VM_FAULT_RETRY` if it has released the `mmap_lock`. A page fault then retries with
`FAULT_FLAG_TRIED` and keeps the lock. `__mm_populate` instead starts again without that flag. `mlock` uses the same loop, and was not tested.

**Not fixed.** No error reply ends the loop, and a successful one would cache wrong content. A smaller size would end it, and give other callers wrong answers.
A signal from the mount would also hit callers whose read-ahead has failed.

**Fixed: the log.** The mount logs the same failure of the same thread once in 10 s.

**Test.** `caches/dead-host-kills-users-of-mapping.populate`, an expected failure. It fails if the log has over 100 such messages; it had 93,075.
