# Open bugs for which no fix was tried

Models that tested the system independently found these. Each has a fault test of that name, which is expected to fail, and an entry in the README.

| Script | What happens |
|---|---|
| `bind-mounted-file-goes-stale` | A bind mount has no handle, so its unlinked file is freed |
| `running-program-can-be-overwritten` | There is no `ETXTBSY` across mounts |
| `unprivileged-mount-loses-moved-directory` | The mount cannot follow a move below a directory that it may not search |
| `unmapped-acl-entry-gives-einval`, `capabilities-ignored-after-remote-chown` | Calls in a user namespace fail |
| `idle-client-loses-cluster` | A change of all servers strands an idle client |
| `blocked-call-stalls-unrelated-calls` | The kernel holds its locks until the reply. No remedy is known |
| `sigkill-ignored-outside-pid-namespace` | INTERRUPT names no signal. No remedy is known |
| `candidate-withholds-enospc` | A regression of chunk compaction: writes on a full set wait for a candidate chunk that keeps changing, and so is never examined |
