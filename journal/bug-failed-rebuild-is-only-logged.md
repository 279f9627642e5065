# Only logs named the cause of a failing rebuild, and nothing the owner of damaged history

Models that read the code found both.

| How it showed | Fix | Test |
|---|---|---|
| K87: a set whose only source fails the check of its keys stayed with one member, and the status gave no cause | A replica reports its last error after three failed attempts, while it still needs the rebuild. The status prints it as a warning | The scenario `only-source-with-omission` |
| `fsck --scrub` counted an unrepairable blob that only history holds, and named nothing to remove | It also scans the index of versions, and names the project | `unrepairable-snapshot-has-no-name` |

The set still stays with one member. A copy that ignored the check would spread the omission to every replica.
