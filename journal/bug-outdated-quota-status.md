# A set decided on a quota with an outdated status

Found by a model that tested projects independently. Each script is the test of its row.

| Script | Effect |
|---|---|
| `move-admits-writes-to-full-project` | Just after a handoff, the source admitted 4 to 8 MiB in a full project, as if the moved files were gone |
| `outage-after-growth-blocks-quota-refusal` | A create that should give `EDQUOT` waited for an unrelated set, whose old slot count kept the sum too high |
| `refused-append-fails-appends-that-fit` | Appends that needed no block got the `EDQUOT` of another append in their batch |

**Cause.** The admission, the refusal and the permission to buffer each had their own rule for a valid status. Only the refusal compared slot counts, and it waited for them without a limit.

**Fix.** `QuotaGate::is_status_current` decides for all three. A sum of slots that stays wrong delays a decision by at most 5 s, and a project without a current status counts as nearly full.
The requests of a refused batch are repeated one by one, which replaces the special case for a batch's oldest call.

**Cost.** More reports during moves, and up to 5 s for a project's first growth beside a silent set that has given slots away.
