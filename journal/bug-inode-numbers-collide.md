# Archivers gave files each other's content

Found by a model that tested real programs independently: `cpio-archive-swaps-file-contents`. `cpio -H newc` keeps 32 bits of an inode number, and the `tar` of Node.js 53.
Both link all files with several names whose numbers agree, and exit with 0.

**Cause.** `st_ino` was the inode's id: a slot in the top 16 bits, and a set's counter in the rest. Every set counts from 1, so the low bits repeat across sets.
A directory's files share a slot and differ only in their lowest bits, which a double drops.

**Fix.** `encode_inode_number` permutes the 48 bits of the counter, with a key from the slot. It is used for `st_ino`, `d_ino`, the library's listings and the names in `/lost+found`.
The mount decodes at the four places where it reads a number from the kernel, so all its comparisons remain between ids.

**Options.**

| Option | Verdict |
|---|---|
| Allocate random ids | Leaves the 3 billion existing files, and the recovery relies on increasing counters |
| Permute all 64 bits | A double would keep 53 random bits of one directory's files, not 37. But 0 (an empty entry for `readdir`) and 1 (the kernel's first number for a root) need care, and the number would no longer show its slot. 37 bits are more than `cpio` keeps |
| Permute the counter, keyed by the slot | Chosen. Slot 0 has the key 0, and the second multiplier is the inverse that maps 1 to 1 |

**Cost.** Every file's number changes once, at the upgrade, so `tar --listed-incremental`, restic and borg read everything again. `fsck`, `top` and `locate` print the same numbers as `ls -i`; their first version printed ids (`commands-print-inode-numbers`).
The ids of projects, and the inodes in logs and in the messages of clients and servers, remain ids.
Chance collisions remain: n files have a pair with equal low 32 bits with a probability of about n²/2³³, as on any file system with 64-bit numbers.

**Tests.** The script and its variant `node`, and `InodeNumberTest`, which counts collisions for four distributions over slots.
