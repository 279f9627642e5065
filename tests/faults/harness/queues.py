"""Rate limits on what clients send to the three servers of one set. They stand for a server's CPU or link."""
from .network import format_set
from .processes import run_command


def set_queue_rates(bytes_per_second):
    for index in (1, 2, 3):
        rate = f"{int(bytes_per_second)}bps"
        run_command(*f"tc class replace dev lo parent 1: classid 1:{index} htb rate {rate} quantum 1500".split())


def create_queues(servers):
    """Gives each server a lossless queue for what clients send. Packets without data and replication bypass it."""
    run_command(*"tc qdisc add dev lo root handle 1: htb direct_qlen 100000".split())
    set_queue_rates(1e9)
    rules, ports = "", format_set(server.port for server in servers)
    for index, server in enumerate(servers, 1):
        run_command(*f"tc qdisc add dev lo parent 1:{index} handle 1{index}: pfifo limit 100000".split())
        rules += f"tcp dport {server.port} meta skgid != {ports} meta length > 70 meta priority set 1:{index}\n"
    chain = f"chain output {{\ntype filter hook output priority 0;\n{rules}}}"
    run_command("nft", "-f", "-", input=f"table inet queues {{\n{chain}\n}}\n")


def create_shared_queue(servers, includes_empty_packets=False):
    """As create_queues, with one queue for all servers. With `includes_empty_packets`, a connect waits in it too."""
    create_queues(servers)
    ports, min_length = format_set(server.port for server in servers), 0 if includes_empty_packets else 70
    rule = f"tcp dport {ports} meta skgid != {ports} meta length > {min_length} meta priority set 1:1"
    run_command("nft", "-f", "-", input=f"add rule inet queues output {rule}\n")
