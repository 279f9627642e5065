# Extending a mapped file killed its users on older kernels

A model that tested the mount independently found it on Linux 6.1 and 6.12.

**How it showed.** Two hosts shared a writable mapping, and one extended the file. The mount logged "cannot check inode", and the processes of both hosts got `SIGBUS`.

**Cause.** Before protocol 7.45, `PageRemover::wait_for_writeback` probes for writeback before it releases a page. It leaves its loop when an extension or a cached write begins,
while the probe still runs. If the probe then succeeded, the last test asked only whether the `std::optional<bool>` had a value, and took the success for 20 failures.

**Fix.** Only the value `false` reports a loss. It costs nothing.

**Test.** `growth-beside-recall-kills-users-of-mapping`, on Linux 6.12.
