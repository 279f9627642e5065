# An append after a reopen was lost

Covers `reopened-library-file-loses-append`. A model that tested the library independently found it.

One thread closed the last write-behind handle of a file while another thread's append or truncation was in progress. After a reopen, the next append returned the offset of the earlier record,
never reached the file, and made `shoal_close` fail. It took no fault, and happened in about 3 of 4 rounds.

`FileWatches::stop_watch` keeps the grant for the next open, and kept the file's size with it. A reply that arrived between the close and the open found no watch, and updated nothing.
The server then refused the batch's expected size.

The library's kept grant now has no size, so the first write after a reopen returns after its commit and learns it. A mount held in 3,000 rounds with `truncate`, and is unchanged.
Resetting the grant at each such reply was the alternative. It would keep that one write buffered, but depend on every path of a late reply.
