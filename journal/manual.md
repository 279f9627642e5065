# The size of the manual

**Problem.** The manual had 405 KB against a goal of 180. A reader who looked for the behaviour of `fsync` or of a mapping had to pass tables of rare races.

| Attempt | Result |
|---|---|
| Shorten the sentences of every page | Almost no gain. The pages were already terse, and shorter sentences became unreadable |
| Delete the rare cases | Rejected. Most of them are limits that still hold, and the known issues link to them |
| Write a short page for each topic, and move the cases unchanged to [`specifications/`](specifications) | Chosen. About 125 KB left `docs/` |

The last is a move, not a reduction: the project has as much text as before, and a change of a rule must still update its specification.
The packages install only `docs/`.

The goal is missed. What remains is mostly procedures, commands, metrics and known issues, which an administrator needs in full.

**Wrong guess:** that the manual was long because it was verbose. It is long because the mount has that many cases, and it shrinks only if they do.
