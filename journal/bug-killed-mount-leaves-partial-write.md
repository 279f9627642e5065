# A killed mount left a part of a write that had returned

Covers `killed-mount-leaves-partial-write`. A model that tested the mount independently found it.

A buffered `write` of 3 MiB had returned. After a kill of its mount the file had 1 or 2 MiB of it, although it should hold a prefix of whole writes.
The kernel splits such a call, only an append was gathered, and the queue recorded a boundary after each request.

`ChunkGatherer` now reads the whole call at its first request, if that may be buffered. The queue takes it as one write, or the mount writes the call through by chunks.
Every other request of a split call is written through.

`AppendGatherer` was considered and not used. It recognizes a call's first request by its content, so an overwrite of repeated bytes that crosses the end of the file could be written twice.

Cost, only with `write_behind`: a call above the budget of 4 to 16 MiB is no longer buffered.
The mount cannot gather the call of a caller that it may not trace, or an asynchronous one. It writes such a request through if it may be full or follows a full one (`hidden-caller-leaves-partial-write`).

The first version took only a request of about 1 MiB for full, and exempted appends. But nothing shows the number of buffers, and 256 buffers of one byte fill a request
(the variant `vectored`, and `hidden-caller-leaves-partial-append`). So such a caller's writes are now buffered only below 256 bytes.

`split-buffered-writes-match-counts` and the variants `.write-behind` of `split-writes-keep-content` and `split-appends-stay-whole` check the gathered content.
