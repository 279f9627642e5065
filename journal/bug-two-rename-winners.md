# Two mounts won one rename

Found by models that tested histories and the mount independently: `history/two-mounts-win-one-rename` and `mount/hidden-callers-win-one-rename`.
Workers that claimed a job by renaming it both got 0.

**Cause.** The kernel returns 0 without a request if both names of a rename have one node. The mount recognizes a rename by its two consecutive
LOOKUPs, and gives the second an alias. A cached source sent no LOOKUP. Callers outside the mount's pid namespace share thread id 0, so their
sequences interleaved.

**Fix.** Entry and attribute timeouts are 0. Asynchronous requests do not interrupt a thread's sequence. For thread id 0, `AnonymousLookups` uses
the kernel's locks: a rename holds both parents' locks across both lookups, so a request under either lock ends every earlier suspicion. An own
thread's lookup provides that request. If it is blocked, the caller gets an alias, unless both names are still links of the file.

**Rejected.** One node for each name also gave one winner, but gave a file several sizes and sets of pages.

**Cost.** In the prototype, `stat` at depth 4 fell from 157,000 to 7,100 a second, in one run on a loaded machine.

**Tests.** `RenameRaceTest`, `NameCoherenceTest`, and the promise checker's `contended-rename`, which found 3 second winners in one run on three mounts of 7691dfe. `NameCoherenceTest` is the former
`KernelTimeoutTest`, without its waits for a call that sends no request, and without `RequestCountsDoNotDependOnTheDepth`.

| Row | Verdict |
|---|---|
| K83 | Fixed: there is no timeout to start late |
| K73 | Fixed for names, modes and owners. Open for the pages and sizes of a mount that is frozen with its watchdog |
| K108 | Fixed for callers with a thread id. Open for the others, if the directory's lock is contended at the first lookup after a remote rename |
