# A link of a file that another client had shrunk blocked the mount for good

Found by a model that tested the mount independently: `link-of-shrunk-file-blocks-mount`. It needs no fault. A mount calls `stat` on a file, another rewrites
it shorter, and the first links it into the mount's root. The link never returned, and held the root's lock.

**Cause.** A GETATTR of a closed file with an outdated kernel size opens a temporary handle to lower that size. The handle was closed 100 ms after it was opened,
and the GETATTR started again if the file was closed. The lowering needs the root's lock and gives up after 1 s, so every iteration outlasted its handle.

**Fix.** The handle stays open until the reply, so the iteration that opens it is the last. The temporary handle of a truncation already waits for its request.

**Cost, and still open.** Such a link stalls for 1 s, and lookups in the root wait with it. Answering without the lowering was not tried.

**Tests.** `mount/link-of-shrunk-file-blocks-mount` timed out before the fix. Its variant `stall` is expected to fail.
