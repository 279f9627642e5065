# A store before the start killed a program

Covers `earlier-store-kills-new-program` and its variant `large`. A model that tested [an earlier fix](bug-cut-off-program-runs-new-bytes.md) independently found this regression of it.

**How it showed.** A program was written through a shared mapping, which its writer kept without `msync`. A start on another mount died of `SIGSEGV` in `execve`.

**Cause.** `execve` recorded the file's write time while the other mount had modified pages. The program's first fill recalled them, and their writeback looked like a change of the running program.

**Fix.** If the file has writable pages, `execve` recalls all of them before it records the time. It then acquires the page permit again, which that writeback has recalled.

**Cost.** Such a start waits for the writeback of the whole file, and the writer has to fault its pages in again.
