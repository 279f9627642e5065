# The ended mount of a container left old pages for good

Found by a model that tested mappings independently: `ended-container-mount-serves-old-pages`. After `SIGTERM` to a mount that is process 1 of its PID namespace,
up to 298 of 2,000 mappings on the host kept their old content.

**Cause.** The mount leaves the removal of read-only pages to its watchdog, which starts when their socket closes. The exit of process 1 kills the watchdog.

**Fix.** The mount shuts down its half of the socket, and exits only when the watchdog has shut down the other, after its removals. It cannot wait for the watchdog's exit, which waits for its own.

**Tests.** The script is a race, and passed on the faulty code on a loaded machine. `mount-exits-before-page-removal` forces it by pausing the watchdog.
Only its variant `shell`, in which another program is process 1, depends on this wait: otherwise the subreaper below waits too.

**Not fixed:** the variant `kill`. `SIGKILL` to process 1 ends every process that could act (`zap_pid_ns_processes`), and `fuse_abort_conn` drops no pages.
A kill of the cgroup does the same. For these two triggers no fix exists inside the container.

A model that reviewed this argument found a third trigger, from reading: a crash or an OOM kill of the serving process alone, while it is process 1. Its exit kills the watchdog too.
That one is fixed: process 1 forks twice (`init_process.cc`). It forwards `SIGTERM` and `SIGINT`, and waits for a subreaper, which waits for the serving process and then for the orphaned watchdog.
With one fork, process 1 would also wait for the container's unrelated processes. The cost is two idle processes. `mount-exits-before-page-removal.crash` read the old byte without the fix.
The test harness now looks for the serving process below them. A container with another first process, which exits when the mount has crashed, still kills the watchdog.

These ways around the first two were examined, from the kernel's source:

| Option | Obstacle |
|---|---|
| A watchdog that the mount starts outside the namespace | `pidns_install` admits only the caller's own namespace and its descendants |
| An optional watchdog on the host, which receives the FUSE descriptor through a Unix socket | None in the kernel, but the operator has to run it outside the container. Not tried |
| Servers that wait for the pages | No process is left to report their removal, so the file could never be written again |
| No pages on a mount in a PID namespace | It could run no program. A kill of the mount's cgroup has the same effect on the host anyway |
