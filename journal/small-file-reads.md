# One request for another host's new file

## Problem

A pipeline reads a file just after another host has published it. The writer still had the file's [short lease](short-leases.md), which had one holder. So the reader got none,
and each GETATTR of its kernel asked the server. The `open` then needed a request for its watch, which also returned the content.

## Decision

| Server requests of the reader, for a 4 KiB file in a wide directory | `stat` | `open`, `fstat`, `read`, `close` |
|---|--:|--:|
| Before | 2.1 | 5.1 |
| A file's short lease has up to four holders (computed for the read) | 1.1 | 2.1 |
| And the lookup returns the watch and the content | 1.1 | 1.1 |

These are differences of `shoal counters` for 100 files on 6 servers, with two mounts.

- Directories keep one holder. A reader's lease would cost their writer a recall for each create.
- A lookup does not say whether an `open` follows. A watch and content that nobody uses cost the transfer, and a notification if the file changes within 1.5 s.
  So a session asks for them only while it reads about a third of the small files that it looks up. `find` and `ls -l` never do.
- The server adds them only to a reply with a short lease, which proves that no change is in progress, and only up to 16 KiB, which needs no admission.
- A watcher is not told of a `chmod`. So the `open` adopts the watch only while the short lease still shows the same version.

## What remains

| Case | Cost | Reason |
|---|---|---|
| The writer has closed the file, and has not renamed it or made another change on its set | A second request, with a commit | The log still lists the writer, so a new watch must be logged. The lookup does not wait for that |
| A narrow directory that the writer is changing | Up to one request for the directory | Its lease has one holder |
| The writer removes the file within 156 ms of the read | One recall | The reader now has a lease |
