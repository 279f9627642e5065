# A killed library client left a part of a write that had returned

Found by a model that tested the library independently: `library-splits-buffered-write` and `library-splits-ordered-write`, which are the tests. Release 0.4.0 has it.

**Symptom.** With `SHOAL_O_WRITE_BEHIND`, a process died after a write had returned, and the file ended within that write.

**Cause.** `shoal_pwrite` splits a call at 8 MiB, and `shoal_pwrite_ordered` at each MiB. `OpenFile::write_part` offered each part to the buffer as a write of its own.
It is the library's form of [a bug of the mount](bug-killed-mount-leaves-partial-write.md).

**Fix.** `write_part` never buffers. The library offers the whole call to the buffer once, and writes every part through if that declines.

**Cost.** A call above the budget of 4 to 16 MiB buffers no part. A call of up to 16 MiB that the buffer declines is copied once more.
