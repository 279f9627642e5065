# Small errors of the snapshot and project commands

Models that tested release 0.4.0 independently listed these as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An invalid snapshot name or `--at` time exited with 1, not 2 | Only the running command checked it | The parser of the arguments checks it | `nightly-backup` |
| `project set` on a path over 4,096 bytes applied the snapshot policy, and then failed | The project's record refused the path, which is only a hint | The hint is truncated | `project-set-on-long-path` |
| `project list` could print a renamed project's old path. Found by reading | The search of a large parent had the survey's timeout of 5 s | It has the request timeout | None: it needs a directory of millions of entries |
