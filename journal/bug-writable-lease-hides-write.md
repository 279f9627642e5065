# The start of a writable lease could hide an earlier write

A lead from a model that read the cache code. It was not reproduced, and has no test: one connection delivers the two messages in order.

**Cause.** A clean page lease outlasts the last writable one, after which others write without a lease. A new writable lease keeps the inode's version.
If its attributes arrived first, the write's notification had no newer version, and the leased pages stayed until the lease ended.

**Fix.** Attributes without writable pages outdate those pages whenever the newest attributes have writable pages.

**Cost.** One more removal of pages when the last writable lease ends.
