# A stalled read blocked growth after a truncation

Covers `locks3/partitioned-reader-blocks-rewrite`, found by a model that tested locks and page leases independently. It was a regression.
While a reader was cut off from one set, another mount's writes after `O_TRUNC` gave `ETIMEDOUT`.

**Cause.** The lowering of the reader's kernel size waited for the pages of the unanswered READ, and growth waited for the lowering.

**Fix.** After 1 s, a READ beyond the lowered size is answered as at the end of the file, and its pages are removed before growth.
If an earlier READ blocks the lowering for 5 s, growth bypasses it as a growing truncation does: caching beyond the lowered size waits for the lowering instead.

**Cost.** After a bypass, reads into that mount's page cache beyond the lowered size fail after 3 s, until the stalled READ has ended.

**Tests.** `caches/partitioned-reader-blocks-rewrite` and `.partial`.
