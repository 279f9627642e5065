# `utimensat` of a mapped file undid a later change

A model that tested the mount independently found `utimensat-takes-effect-twice`. While a page's holder was paused, one mount set a time.
Another saw it and touched the file. After the pause, the file had the first time again.

**Cause.** The client set the time, recalled the pages, and set it again if anything had changed it. It could not tell a writeback from another change.

**Fix.** The client reads the attributes, recalls and pins every page if the file has a writable page lease, and then sets the time once.

**Cost.** Each call with an explicit modification time reads the attributes first.

**Test.** `mount/utimensat-takes-effect-twice` in `tests/faults`. The original script required the time to appear while the holder was paused, which no longer happens.
The test resumes the holder if it has not appeared after 3 s. It fails without the fix as the script did.
