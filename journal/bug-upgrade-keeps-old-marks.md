# Files that 0.4.0 marked keep two bugs (open)

Found by a model that tested the recovery's fixes independently, with the programs of both releases. Each repeated in 2 of 2 runs.

| Find | Cause, from reading | Proposed fix |
|---|---|---|
| `upgrade-keeps-data-in-holes`: after its acceptance, such a file has data outside its block map, so `cp` copies zeros | Only a recovery repairs block maps, and only of files that are still suspect | Map the extents in `--accept`, and for every file in a forced recovery |
| `upgrade-marks-accepted-file-again`: a recovery without a loss marks it again | Only the new mark records `failed_write_bounds` | Repeat the mark before the acceptance |

**To reproduce:** run the setup of `accepted-file-hides-data-in-holes` or `accepted-file-is-marked-again` on 0.4.0 until its recovery has ended, upgrade, and continue.

**State.** No fix has been tried. Neither is a test yet: the finder's scripts run the programs of 0.4.0, so a test needs a stored cluster in `tests/faults/fixtures/`.
