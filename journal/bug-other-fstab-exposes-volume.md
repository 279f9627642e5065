# `mount --fstab` exposed the whole volume

Found by a model that tested the mount independently (`other-fstab-exposes-volume`). With `X-mount.subdir=public` in the file that `--fstab` names, the mount succeeded and showed the volume's root. `suid` and `dev` there had no effect.

**Cause.** mount(8) withholds those options from its helper, which looked them up only in `/etc/fstab`.

**Fix.** The helper reads the table that mount(8) has read: it takes `-T` and `--fstab` from the command line that it already parsed for `-o`. A pipe cannot be read twice, so it is an error.

**Two more triggers.** A second model found that the helper also missed the line with `--target-prefix`, which changes the mount point, and in any but the last of several `--fstab` (`other-fstab-line-exposes-volume`).
The helper refuses both, also for a line without such options.

**Limit.** Another program that calls the helper through libmount can still withhold options.

**Tests.** `MountHelperTest.OptionsOfAnotherFstabAreAppliedOrRefused`, and `mount/other-fstab-line-exposes-volume` with its variant `two-tables`.
