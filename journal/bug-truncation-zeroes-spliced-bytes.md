# Another mount's truncation turned the bytes of a `sendfile` into zeros

The second part of K76, found by the promise checker in 25 of 84,217 calls.

**Cause.** A pipe or socket refers to the cached page itself. The mount lowered the kernel's size before it removed the outdated pages, and the kernel zeroes
the rest of the last page in place.

**Fix.** That page is removed first, and the pipe keeps its old content. A truncation through the same mount already had this order.

**Cost.** One more notification for a truncation whose last page is cached.

**Test.** `caches/truncation-zeroes-spliced-bytes` in `tests/faults`.
