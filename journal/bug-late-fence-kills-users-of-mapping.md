# A dead mount's fence raised SIGBUS on pages that it had not held

Found by a model that ran the promise checker's full plan. It was a case of the [cost of reporting lost stores](bug-fence-loses-sqlite-commit.md).

**Symptom.** A mount got `SIGBUS` 65 s after another was killed, 1 s into its shutdown. It had loaded from the file all that time.

**Cause.** The file's words are in two pages 1 MiB apart. For those 65 s every access was to the second. The first read of the first page then fenced the dead holder.
The record of that loss had no pages, so every page fault on the file failed.

**Fix.** A holder can modify only the pages of its lease, and saves them before it releases them. The record of a fence now lists the other pages, and their fills succeed.
So a fence fails no load that could have succeeded before it. The record lists intact pages, not lost ones, so that an omission is safe, as in an older record.

**Rejected.** A fence after 12 s without a conflict would only raise `SIGBUS` earlier, and lose the stores of a holder that returns.

**Cost.** After a fence, the file's attributes have up to 64 ranges. A read-ahead that includes a lost page fails, and the kernel repeats it page by page.
A survivor that avoids the lost pages keeps running, and can see what a later mapping without locks derives from them.

**Remaining.** The first access to a page of the dead holder raises `SIGBUS`, however late: the servers cannot know whether it was modified.
A lease includes read-ahead, and the first lease of a file has every page that no other client has requested. A failed writeback still counts for every page.
The losses before the last fence share one timestamp.

**Tests.** `caches/late-fence-kills-users-of-mapping` and `.adjacent`, and the scenario `pages-of-fenced-leases`.
