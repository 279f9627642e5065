# A failed rename showed its destination as deleted

K41, known from reading. If another mount removed the source after its lookup, `/proc/PID/fd` showed an `O_PATH` descriptor of the destination as deleted.

**Cause.** `ENOENT` from RENAME makes the kernel drop both dentries. The mount answered `ESTALE` instead only if the destination had a handle, and `O_PATH` has none.

**Fix.** That condition is deleted: every destination that exists gets `ESTALE`, and the kernel's repetition gives the `ENOENT`.

**Cost.** Such a rename walks its paths twice. If it has already been repeated for another request's `ESTALE`, its caller gets `ESTALE` instead of `ENOENT`.

**Open.** A RENAME that [may be the repetition](verdicts-names.md#estale-after-a-failed-rename) still gets `ENOENT`. The mount cannot restore the dentry: `d_splice_alias` reuses only that of a directory, so a lookup of a file creates another.

**Test.** `mount/failed-rename-shows-file-as-deleted.path-descriptor`.
