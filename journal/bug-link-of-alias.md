# A link aborted the mount

Found by a model that tested the mount independently: `mount/link-of-alias-aborts-mount`. `ln` of a file with two names ended the mount's process.

**Cause.** The mount took the lookup for a rename's destination and returned an alias. Only GETATTR refused aliases, and `link` sends none.

**Fix.** Every request on an alias gets `ESTALE` before its operation starts. Without kernel timeouts, that lookup gets no alias at all.

**Cost.** None. **Test.** `UntraceableCallerTest.LinksTheSecondNameOfAFile`.
