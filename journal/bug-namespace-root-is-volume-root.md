# Root of a rootless container acted as the volume's root

Found by a model that tested the tree commands independently: `namespace-root-bypasses-permissions`. In a user namespace that maps an ordinary user to uid 0,
`shoal rm -r` removed another user's files, and `shoal cp` created files of root. Unmapped supplementary groups read as 65534, and gave that group's access.

**Cause.** `get_process_identity` took the namespace's ids for the volume's.

**Fix.** Outside the initial namespace, the library and the tree commands connect only if the uid and every mapped group map to themselves and are not 0.
`SHOAL_USE_NAMESPACE_IDS=1` states that the namespace's ids are the volume's. Unmapped groups grant nothing, and restrict as they do on a mount.

**Rejected: translating through `/proc/self/uid_map`,** which the finder proposed. The map shows only the parent namespace.

| Setup | The map of the user's id | Translation gives |
|---|---|---|
| Rootless podman | 0 to 2001 | The right id |
| `podman --userns=keep-id`, which nests two namespaces | 2001 to 0 | Root, where 0.4.0 was right |
| A system container with its own mount | 1000 to 101000 | Other ids than that mount uses, where 0.4.0 was right |

No interface shows a process its id in the initial namespace, so only a refusal is right in all three.

**Cost.** The last two setups need the variable.

**Tests.** The script, and `namespace-ids-need-consent` for the message, the variable and the unmapped groups.
