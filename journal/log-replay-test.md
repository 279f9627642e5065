# Replaying an earlier release's log

After an upgrade, a lagging member applies old entries with new code, while the others keep the state that the old code wrote.
`LogReplayTest` applies a whole old log to an empty store, and compares every record and blob with the state saved beside that log.

| Fixture | Result |
|---|---|
| One member flushed, another killed | Not built: a background flush decides how much is replayed |
| One stopped member of a healthy set | Failed: its log began at entry 3,097 of 3,674 |
| The same, while another member is paused | Chosen: the set retains its whole log |
| A revival while the lost member stays paused | Refused, because it needs two spares. The revival now precedes that set's load |

The fixture of 69df01d7 has 4,152 entries and 1,088 records, and shows no divergence.
The test fails if entries of version 2 also set a chunk's `written_at`.

Not covered: the configuration store's log, entries of the versions 0 and 1, a move under load, evictions, and a revival that lost entries.
Only the final states are compared, so a difference in a record that is later removed, such as a lock, shows only through its effects.
The engine's reserved keys and the membership record are not compared either, because the test applies only commands.
