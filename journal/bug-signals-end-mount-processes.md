# Signals ended the processes of a mount

Found by a model that tested the mount independently, as regressions of [the container's first process](bug-ended-container-serves-old-pages.md).

| Script | Effect |
|---|---|
| `hangup-kills-container-mount` | `SIGHUP` to the process group ended the container, and up to 300 of 300 mappings kept old bytes |
| `closed-log-kills-container-mount` | After the log's reader had exited, the next message ended the mount with `SIGPIPE` |

**Cause.** The mount had been immune to these signals only as process 1. The subreaper and the serving process were not, and the subreaper's death ended the container with the watchdog.
Outside containers, mounts and nodes had always died of them. The watchdog ignored only three signals, and only after its start.

**Fix.** A process that serves ignores every signal that would end it, except `SIGTERM`, `SIGINT` and those of a crash (`ignore_unused_signals`). That covers mounts and both kinds of node.
The other processes of a mount block every signal: the container's two parents, and from their first instruction the watchdog and the sentinel writer.
A snapshot's mount now installs its handler of `SIGTERM` before it mounts; that gap was found by reading, and has no test.

**Tests.** Both scripts, with the new variants `abort` and `host`, and `unused-signal-ends-process`. All five failed without the fix.

**Cost.** A closed terminal or Ctrl-\ no longer ends a mount or a node in the foreground. `SIGABRT` still gives a core dump.
