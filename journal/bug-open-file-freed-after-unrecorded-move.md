# The destination of an unrecorded move freed an open unlinked file

Found by a model that tested moves independently: `namespace/open-file-freed-after-unrecorded-move`. A move finished while the configuration store
was down, and its source then failed for 45 s. The holder reached every running server, but its `pread` gave `ESTALE`.

**Cause.** Until the layout records a move, only its source redirects clients. The holder kept sending renewals to the failed source,
while the destination counted the grace period from its acquisition of the slots. Its record of the file's users expired for the same reason.

**Fix.** The grace period of acquired slots starts when the layout records their move. A move that stays unrecorded for 4 s also marks
the recorded uses of its slots as incomplete, which disables their early removal. Other slots are unaffected.

**Cost.** Unlinked files of those slots keep their space while the source is down and the move is unrecorded.

Clients without the redirect [waited for the source](bug-failed-source-hides-moved-files.md) too.

**Tests.** The script, and its variant `--striped` for the early removal.
