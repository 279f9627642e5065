# A failed rename dropped its source from the kernel's tree

Found by a model that tested the mount independently: `failed-rename-breaks-getcwd`, which also fails on `7691dfe`. After a rename into a directory that another
mount had removed, `getcwd` in the source gave `ENOENT` until its name was looked up again. Mounts below it were detached.

**Cause.** On `ENOENT`, `fuse_rename_common` invalidates both dentries. The mount restored a dentry only after a LOOKUP had invalidated it.

**Fix.** Such a reply passes the same check as that of a LOOKUP. The dentry is restored afterwards, and if mounts are below it, the reply is `ESTALE`, which invalidates nothing.

**Failed attempt.** The first version restored the dentry after 20 ms. A model that tested it independently kept the caller from running for longer, and
the kernel then dropped the dentry again. The mount now also waits until the caller has applied the reply.

**The same for `rmdir` (K115).** `ENOENT` from RMDIR invalidates the dentry too, if another mount renames the directory after the call's lookup. That reply now passes the same check.
`mount/failed-rmdir-detaches-mount` lost its mount in the first round on Linux 6.12. It does not reproduce on 7.3.

**Later.** A rename into a removed directory now [keeps its dentries](verdicts-names.md). The restoration remains for a source that another client has renamed, where `getcwd` can fail for some tens of milliseconds.

**Test.** `mount/failed-rename-breaks-getcwd`, and its variant `stalled`.
