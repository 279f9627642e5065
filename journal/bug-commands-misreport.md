# Commands that reported the wrong result

Found by models that tested the operator's tools independently. Each script is the test of its row.

| Script | Cause | Fix |
|---|---|---|
| `refused-store-change-takes-effect` | `move-config-server` repeats its request as a poll. Once a second command had built on the change, the poll was refused as a lost race | After its request was accepted, the command succeeds if the members show its change. Applying that test to the first request too would let both of two conflicting commands win |
| `status-without-store-shows-empty-sets` | Only the store has the sizes, and the output printed the defaults | They are `unknown`, or null |
| `sparse-files-overflow-size-totals` | 64-bit sums of apparent sizes wrapped around | They saturate |
| `forced-rm-fails-for-missing-parent` | Every missing parent was an invalid argument, so that `--force` does not hide a forgotten `shoal:` | It is a missing path if the nearest existing ancestor is in a volume |
| `shorter-policy-needs-every-set` | Every policy asked all sets to start the history | Only one that turns a window or the schedules on does. The catalog's creation time guards against its concurrent removal |
| `closed-streams-fail-started-mount` | With closed standard streams, the pipe for the daemon's report got their numbers, and was replaced when the daemon detached | Every command first fills those descriptors |
| `updatedb-crawls-snapshot-mount` | The package knew two mount types, and its `\b` also matched before `-snapshot` | Three types, matched as whole words |

**Not fixed.** If the reply to an accepted change of the store is lost, and another command builds on it before the retry, the first command still reports the lost race.
