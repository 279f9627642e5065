# `shoal cp --overwrite` into an ancestor destroyed source files

Found by a model that tested the library and the tree commands independently: `copy-overwrites-its-source`. `data/run/run/X` was copied onto
`data/run/X` before that had been read.

**Cause.** Only a destination inside the source was refused.

**Fix.** The destination side refuses to enter the source's root, or a ShoalFS mount below a host directory. The other entries are copied, and the
exit code is 1.

**Tests.** The fault test, and `CopyDoesNotEnterItsSourceFromTheDestination`.
