"""One bit of a file's cached content flips in the leader's memory. A client must still read the file.

With --name, it flips in the file's name, which is a part of a buffered key.
"""
# Properties: seconds=5 timeout=170 variant=name
import sys
import time

from harness import Cluster, count_read_results, flip_bit_in_memory, make_content, publish_files, run_test

PATH = "/0-acknowledged-file-name"


def check_file():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    publish_files(cluster.connect_client(), [PATH])
    time.sleep(1)  # For the third member's copy.
    value = PATH[1:].encode() if "--name" in sys.argv else make_content(PATH, 4096)[1000:1032]
    flip_bit_in_memory(cluster[cluster.get_leader()].process.pid, value)
    counts = count_read_results(cluster, [PATH])
    return counts != {"intact": 1} and f"the acknowledged files are {counts}"


run_test(check_file)
