# `shoal rm first -- --help` succeeded and removed nothing

Found by a model that tested writes independently. The names `--`, `-h` and `--version` were dropped too, also by `shoal cp`.

**Cause.** At a `--` after its last positional argument, CLI11 ends a subcommand and parses the rest as arguments of the main command.

**Fix.** `cp`, `rm` and `du` exit with 2, before any change, if arguments remain when their parsing ends. Other commands have no such check:
a command has one `parse_complete_callback`, and `top` and `rebalance` use theirs.

**Cost.** None. Any other name in that position was already refused.

**Test.** `tests/faults/library/rm-drops-operand-after-separator.py`.
