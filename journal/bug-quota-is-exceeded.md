# A quota is exceeded, and growth waits for the home without one (K94, open)

Known from the design of [projects](projects.md). These fixes were rejected by reasoning, and none was built.

| Case | Test | Why it stays |
|---|---|---|
| Stores to a mapping | `mapped-stores-exceed-quota`, expected to fail | The servers hear of a store only at its writeback, and a refusal then loses it. Refusing the page fault needs a reservation for each page, and kills the program with `SIGBUS` |
| Sets write at the same time, or one is down | The scenarios `quota-overshoot` and `quota-without-home` assert the bounds | An exact limit needs the home in each commit, or allowances. A failed set keeps its allowance, so writes would get `EDQUOT` below the limit |
| The home is down, the project has no quota, and a leader is new | `home-outage-blocks-project-without-quota`, expected to fail | See below |

A set could log that a project has no limit. But `shoal project set` succeeds although a set is down. If that set returns while the home is down, its log says "no limit",
exactly as if the command had never run. It would then admit unlimited growth, where it now waits. A safe record needs the command to fail without every set, and
a set that has never held a file of the project would still wait.
