# `fsck --scrub` did not name a damaged file

Found by a model that tested the administration independently: `unrepairable-blob-has-no-path`. After a revival from a survivor with one damaged
block, `status --check` failed until that file was removed, and `fsck` printed only `unrepairable_count=1`.

**Cause.** A scrub reported a count, and a blob's key does not name its inode.

**Fix.** Each member reports its first 10,000 unrepairable keys. `fsck` finds their files in one more scan, and lists each with its paths.

**Test.** `operator/unrepairable-blob-has-no-path`.
