# Inherited streams and deep hard links

Found by a model that tested the library and the tree commands independently: `library-edge-cases`. `shoal_readdir` worked in a child of `fork`, and
`shoal cp` could not link below `PATH_MAX`.

**Cause.** Only calls that reach the loop's thread checked the process id. The link's target was opened by its full path.

**Fix.** `shoal_readdir` and `shoal_disconnect` check the process id first. The target is opened one component at a time. The script's `-EFBIG` case
ended with the removal of the write buffer.

**Open.** `chown(path, -1, -1)` keeps setuid, and `link` reports `EPERM` before `EEXIST`. Both differ from ext4.

**Tests.** The fault test.
