# A snapshot from during an import could not be restored

Found by a model that tested release 0.4.0 independently. A snapshot that is taken while `shoal cp` imports a large file has that command's partial file.
After its restore, every directory above that file kept the owner root and the mode 700. No repetition helped, since nobody can remove a file from a snapshot.

**Cause.** A partial file in a source was an error, and a directory with an error below it gets no metadata.

**Fix.** A copy omits such a file with a warning. That holds for every source, since rsync also puts partial files into a backup. Copying them was rejected: the name
could collide with the copy's own partial file, and the next copy would remove it. A partial file that is itself `SOURCE` or `DESTINATION` stays an error.

**Test.** `snapshot-during-import-cannot-be-restored`.
