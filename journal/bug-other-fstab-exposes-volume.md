# `mount --fstab` exposed the whole volume

Found by a model that tested the mount independently (`other-fstab-exposes-volume`). With `X-mount.subdir=public` in the file that `--fstab` names, the mount succeeded and showed the volume's root. `suid` and `dev` there had no effect.

**Cause.** mount(8) withholds those options from its helper, which looked them up only in `/etc/fstab`.

**Fix.** The helper reads the table that mount(8) has read: it takes `-T` and `--fstab` from the command line that it already parsed for `-o`. A pipe cannot be read twice, so it is an error.

**Limit.** Another program that calls the helper through libmount can still withhold options.

**Test.** `MountHelperTest.OptionsOfAnotherFstabAreAppliedOrRefused`.
