# Arguments were dropped or reinterpreted

Found by models that tested the commands independently. `drain-set 010` meant set 8, `shoal rm x ++` left `++`, and `shoal du > /dev/full` exited with
0.

**Cause.** CLI11 reads a leading zero as octal and an empty string as 0, and drops `++` as a subcommand's terminator. Nothing checked the final flush.

**Fix.** Every integer option strips leading zeros and refuses an empty value. `++` is a usage error unless it follows `--`. A failed write to
standard output exits with 1.

**Open.** `shoal rm x -- y` is a usage error, and removes nothing: `--` must precede the first path.

**Tests.** `ArgumentsAreNeitherDroppedNorReinterpreted`.
