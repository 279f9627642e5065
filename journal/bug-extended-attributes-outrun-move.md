# Rewrites of large extended attributes outran a move

Found by a model that tested moves independently: `namespace/extended-attributes-outrun-move`. A move of 3 MiB sent over 220 MiB and did not finish.
No release had the bug: it came with the bounded handoff.

**Cause.** A batch grew only with the payload bytes of mutations, and an attribute's value is no payload. So a batch carried 1 MiB,
while the 64 mutations that it admitted added 3 MiB.

**Fix.** The bytes of the request count too. A small request can also change a large record, so the admitted count is halved, down to 1,
whenever a batch fails to catch up and leaves no smaller backlog than the last such batch.

**Cost.** Mutations of the moving slots can be throttled further while the source is behind.

**Test.** The script.
