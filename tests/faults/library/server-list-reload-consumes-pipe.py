"""A program connects with settings in a memfd, closes it, and creates a pipe that reuses the descriptor's number.

The pipe's content must survive a short outage of the servers. With --control there is no outage.
"""
# Properties: seconds=15
import os
import select
import threading

from harness import IS_CONTROL, Client, Cluster, log, require, run_test

MESSAGE = b"job 1\njob 2\n"


def check_pipe_content():
    cluster = Cluster()
    cluster.create_volume(3)
    servers = ", ".join(f'"{cluster[name].address}"' for name in cluster.server_names)
    descriptor = os.memfd_create("client.toml")
    os.write(descriptor, f'servers = [{servers}]\ncredential = "{cluster.directory}/client.pem"\n'.encode())
    client = Client(f"/proc/self/fd/{descriptor}", raises_errors=True)
    client.publish_file("/before")
    reader, writer = os.pipe()
    os.write(writer, MESSAGE)
    os.close(writer)
    os.dup2(reader, descriptor)
    if not IS_CONTROL:
        cluster.stop_nodes(*cluster.server_names)
        threading.Timer(4, lambda: [cluster[name].start() for name in cluster.server_names]).start()
    client.publish_file("/after")
    require(select.select([reader], [], [], 1)[0], "the pipe is not readable")
    content = os.read(reader, 100)
    log(f"content={content}")
    return content != MESSAGE and f"the program read {content} from its own pipe, expected {MESSAGE}"


run_test(check_pipe_content)
