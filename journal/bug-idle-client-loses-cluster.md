# A client that was idle while all servers were replaced never found the volume again

A model that tested the operator's procedures independently found it with `operator/idle-client-loses-cluster`, which is also the test.

**Cause.** A client searched only its old layout and the `servers` that it had read at its start.

**Fix.** A mount or library client whose search for a leader goes on reads `client.toml` again, on a temporary thread. The procedure for a replacement
already updates that file. Polling the layout was rejected: it loads the servers, and a suspended host would still miss the change.

**Limits.** The file must name a present server. `shoal cp`, `rm`, `du` and `bench` do not read it again.

**Regression.** A model that tested this fix independently found `server-list-reload-consumes-pipe`, which is also its test. A program had passed
`/proc/self/fd/N` as the path, and the reload drained the pipe that had reused that number. A reload now skips magic links, pipes and devices.
So does that of the credential, which had the same mistake; no test covers that part.
