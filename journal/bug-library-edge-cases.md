# Inherited streams and deep hard links

Found by a model that tested the library and the tree commands independently: `library-edge-cases`. `shoal_readdir` worked in a child of `fork`, and
`shoal cp` could not link below `PATH_MAX`.

**Cause.** Only calls that reach the loop's thread checked the process id. The link's target was opened by its full path.

**Fix.** `shoal_readdir` and `shoal_disconnect` check the process id first. The target is opened one component at a time. The script's `-EFBIG` case
ended with the removal of the write buffer.

bug-namespace-leads.md covers `chown(path, -1, -1)` and the order of `link`'s errors.

**Tests.** The fault test.
