# Hung disks of the store and of spares went unnoticed

Found by two models that tested the core and the operator's tools independently. A server answers heartbeats while its disk hangs, and only the members of sets were checked for that.

| Test | How it showed | Fix |
|---|---|---|
| `status-misses-hung-disks-of-store`, `hung-store-disk-is-not-reported` | `status --check` succeeded while the store could commit nothing | A member of the store whose disk hangs, or is too full for its log, gives a warning and the health `degraded` |
| `store-change-ignores-hung-disks` | With two of five disks hung, the removal of a working member was applied and stopped the store | The leader appends an empty entry. A voter counts only if it stores that within 3 s, and no server counts whose disk hangs |
| `PlanningTest.ServerWithAHungDiskIsReportedAndJoinsNoSet` | `add-servers` formed a set from such servers, and no warning named a hung spare | Without names, the command omits them. It refuses them by name, as `replace-server` does. The status warns of each |

**Rejected.** The report of a hung disk alone comes up to 30 s late for a change of members. Comparing with the commit index without a wait would refuse a follower that is one entry behind.

**Cost.** A change of the store's members, also a dry run, writes one more entry.
