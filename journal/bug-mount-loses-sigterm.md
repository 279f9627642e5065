# A mount lost SIGTERM

Found by a model that tested the mount independently: `busy-mount-loses-sigterm`. A mount with a contended mapping kept serving after about 1 of 6 signals.
So did a stopped mount that got `SIGTERM` and `SIGCONT` (the variant `paused`), also in 0.4.0.

**Cause.** The kernel can deliver a signal to any thread that does not block it. The threads of `KernelThreadPool` close their copies of most descriptors, including the pipe that Asio's handler writes to.

**Fix.** `try_start_thread`, which starts those threads, does so with every signal blocked. The sentinel's holder had done that for itself alone.
No thread of a node has a descriptor table of its own.

**Tests.** Both variants failed without the fix, in their second and seventh rounds. They repeat a race, because a test cannot choose the thread for a signal to the process.
