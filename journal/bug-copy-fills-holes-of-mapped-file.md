# `shoal cp` filled the holes of a mapped file

Found by a model that tested the operator's tools independently. The copy of a mapped file with one block of data had 64 MiB, or gave `EDQUOT`.

**Cause.** A file with writable pages reports no holes, since a mount may have stored to them.

**Fix.** The copy of such a file omits each block of zeros. The reader still returns those blocks, so that a signal stops the copy of a large hole.

**Cost.** The copy still reads the holes, and turns written blocks of zeros into holes.

**Test.** `copy-fills-holes-of-mapped-file`.
