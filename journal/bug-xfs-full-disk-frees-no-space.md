# On XFS, removals freed nothing after another program had filled the disk

Found by a model that tested the core independently: `xfs-full-disk-frees-no-space`. Release 0.4.0 has it. It is the XFS form of [K25](bug-other-program-takes-ballast.md); K75 stays open.

**Symptom.** Another program took all free blocks for 5 s. The emergency ballast was then empty before the first removal, and the set stayed full.

| Cause | Fix |
|---|---|
| XFS needs about 176 KiB free to create a file. The index released 16 KiB every 25 ms, and the other program took each step | The next release follows at once and doubles the free space, by up to 128 KiB. It pauses only if the free space has not grown |
| A create uses almost none of that space, so the other program got the rest | The surplus returns to the ballast after the call |
| `fallocate` on XFS needs free space for its whole range, even the allocated part. So a ballast could grow only if its whole size was free | `LocalFile::allocate` starts at the end of a file without holes |

**Failed attempts.** The first two fixes passed the script, but the surplus never returned: each create cost about 240 KiB, and with small files the ballast ran out in 5 of 5 runs.
The guess that copies took the released space was wrong. Punching holes instead of copying below 1 MiB free still failed 5 of 8 runs, and was dropped.

**Cost.** A release that the other program wins loses up to 256 KiB on XFS. The ballast has 0.5 to 128 MiB.

**Not changed.** Packs and most log segments are created without the emergency ballast. On a full XFS they wait until space is freed, unlike [the files that a start needs](bug-server-cannot-start-on-full-xfs.md).

**Tests.** The script, and its variant `small-files`, which passed 36 of 36 runs.
