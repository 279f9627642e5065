# ftruncate put zeros in the place of lost writes

A model that tested buffered writes independently found it.

After a mount had lost buffered writes, the writer's `ftruncate` to the final size succeeded. The file then had its full size, with zeros for the lost bytes.
Only `shoal_ftruncate` and `fallocate` checked the losses of their handle. A mount now does so before a truncation by descriptor to a size above 0.
A `truncate` by path has no handle, and still succeeds.

`shoal_ftruncate` also failed for a size of 0, unlike the manual and a mount, as a model that tested the library suspected. It now empties the file.

The tests are `ftruncate-fills-lost-writes-with-zeros` and `library-cannot-empty-file-after-loss`.
