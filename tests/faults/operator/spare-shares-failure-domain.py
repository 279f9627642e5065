"""A member fails, and the only spare is in another member's failure domain. With --control, it has its own."""
# Properties: seconds=25
from harness import IS_CONTROL, Cluster, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.store_settings["replacement_delay"] = "6s"
    cluster.create_volume(3)
    cluster.start_servers(1, failure_domain="s4" if IS_CONTROL else "s2")
    cluster.run_checked("add-servers")
    cluster["s1"].stop()
    is_replaced = wait_until(lambda: "s4" in cluster.get_set(1)["servers"], 15, 0.5)
    require(is_replaced or not IS_CONTROL, "the spare was not used")
    if cluster.get_set(1)["shares_failure_domain"]:
        return "the controller put two members of set 1 into one failure domain"
    if not is_replaced and "failure domain s2" not in cluster.run_admin("status").stdout:
        return "the status does not say why s1 is not replaced"


run_test(check_promise)
