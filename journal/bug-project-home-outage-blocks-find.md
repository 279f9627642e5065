# `project-home-outage-blocks-find` (open)

Found by a model that tested release 0.4.0 independently. A job works in a directory of a project, and all its records are on a healthy set. The project's home set fails.

**Promise:** while one set is down, only "calls on its names, inodes and chunks, and paths through its directories" wait, and "calls on all other files" continue
(docs/guarantees.md). docs/projects.md adds only that growth waits for it.

**Trigger:** the job runs `find .`. As du, rm -r, chmod -R and tail -f do, it calls fstatfs to learn the file system's type. That waits for the home until request_timeout
(5 min), although this project has no quota. `ls` and `cat` work. With --control, the project's home is the healthy set, and the other set fails.

**Cause, from reading:** Client::get_capacity (src/client/projects.cc) asks the home for the limits with Router::call_slot, at every statfs and without a short timeout.

**Proposed fix:** keep each project's last status. If the home does not answer within a second, use that or the volume's figures, as the volume's figures do for a set
that is down.

**Same mistake:** none found. With any set down, the first statfs also took 3 to 4 s, outside projects too.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
