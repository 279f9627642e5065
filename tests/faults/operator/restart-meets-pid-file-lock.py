"""A server starts while its killed predecessor has yet to release the pid file. It must wait for that."""
# Properties: seconds=10
import signal

from harness import Cluster, read_file, require, run_test, wait_until


def check_restart():
    cluster = Cluster()
    cluster.start_store()
    pid_path = cluster.directory + "/pid"
    node = cluster[cluster.start_servers(1, pid_file=pid_path)[0]]
    predecessor = node.process
    predecessor.send_signal(signal.SIGSTOP)
    node.start()
    require(wait_until(lambda: "is locked by" in node.read_log(), 30), "the server does not report the lock")
    predecessor.kill()
    if not wait_until(lambda: f"started: pid={node.process.pid} " in node.read_log(), 20):
        return f"the server does not start: exit_code={node.process.poll()}"
    return int(read_file(pid_path)) != node.process.pid and "the pid file names the predecessor"


run_test(check_restart)
