# A remount ignored options

`mount -o remount,allow_other` exited with 0 and changed nothing. The helper passed on the kernel's flags, and dropped every other option.

**Fix.** Any other option must be in effect already. The helper accepts those of the mount table, and asks the mount's process about the others, through the attribute `system.shoal.option.OPTION`.
The process applies the option to a copy of its settings, and compares the two. So a new option needs no code for remounts, and `60s` equals `1m`.

| Rejected | Reason |
|---|---|
| Refuse every other option | mount(8) adds those of the fstab line, so `remount,ro` would fail on most hosts |
| Refuse only those of the command line | An edit of the fstab line and a plain `remount` would still be ignored |
| Record the options in a file under `/run` | `shoal mount` needs no helper, and device numbers are reused, so the record could be another mount's |
| Ask about the whole list at once | An attribute's name has at most 255 bytes |

**Cost.** A remount with such an option needs a mount process that answers. An option that is deleted from the fstab line stays in effect.

**Tests.** `MountHelperTest.RemountRefusesEachOptionThatItCannotApply` and `RemountAcceptsOptionsThatAreInEffect`.
