# A recovery destroyed intact snapshots

Found by a model that tested recoveries independently.

A set had one retention for all its slots. A loss narrowed it, which freed that history for good, and each handoff intersected two retentions, which spread the loss.
Now only the home narrows a retention. A loss or a handoff adds a gap of slots and epochs, in which reads give `ESTALE`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Draining a revived set destroyed the destinations' own snapshots | The intersection | Gaps move with their slots | `drain-of-revived-set-drops-intact-snapshots` |
| With 1,100 projects, a handoff exceeded the message limit, and its slots had no owner | A loss listed each epoch of the last 24 hours | A gap is an interval | `retentions-exceed-handoff-after-confirmation` |
| A survivor that missed a recovery or a move lost all snapshots | `lost_after = 0` stood for lost marks too | Lost marks have their own flag, and a missed move affects only its slots | `missed-recovery-drops-earlier-snapshots`, `confirmation-during-recovery-drops-snapshots` |
| An idle set lost every snapshot since its last change | A loss starts at the last command | A set with a retention logs a command in each epoch | `confirmation-drops-snapshots-of-idle-set` |
| `snapshot diff` took a rolled-back file for unchanged (a lead) | It trusted the inode's epoch without a check of the base | The shortcut needs a readable base | `random-losses` |
| A snapshot from after the recovery had zeros or gave `EIO` for files whose unlink had been undone, and then repeated | The leader still had the first unlink's key, and the removal was backdated to its time | A removal needs its orphan record, and the leader replaces the outdated entry | `restored-orphan-empties-later-snapshot`, `restored-small-file-breaks-later-snapshot` |
| A pause of the home expired the undo window | A tick logged all the time since the previous one | A tick counts at most two periods | `paused-home-expires-undo-window` |

**Costs.** The history of a gap is kept until the home lets its epochs expire. An idle set with a retention commits one entry every 10 s.
Command version 4 changes how a loss and a handoff apply. The lists of epochs that earlier entries wrote stay until they expire.

Schedules during an outage have [their own entry](bug-schedule-displaces-exact-snapshots.md).
