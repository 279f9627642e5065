"""Runs Prometheus with the shipped alert rules."""
import json
import pathlib
import subprocess
import urllib.request

from harness import Cluster, require_within

RULES_PATH = pathlib.Path(__file__).parents[3] / "packaging/monitoring/prometheus-alerts.yml"
PROMETHEUS_ADDRESS = "127.0.0.1:9090"


class MonitoredCluster(Cluster):
    def create_node(self, kind, **overrides):
        return super().create_node(kind, metrics_address=f"127.0.0.1:{self.allocate_port()}", **overrides)


def query_prometheus(path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return json.load(opener.open(f"http://{PROMETHEUS_ADDRESS}/api/v1/{path}"))["data"]
    except OSError:
        return None


def start_prometheus(targets):
    config = {
        "global": dict(scrape_interval="1s", evaluation_interval="1s"),
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [dict(job_name="shoal", static_configs=[dict(targets=targets)])],
    }
    pathlib.Path("prometheus.yml").write_text(json.dumps(config))
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=samples", "--log.level=warn"]
    subprocess.Popen(["prometheus", *options, "--web.listen-address=" + PROMETHEUS_ADDRESS])

    def count_scraped_targets():
        return len((query_prometheus("query?query=shoal_layout_version") or {}).get("result", []))

    require_within(lambda: count_scraped_targets() == len(targets), 120, "Prometheus has scraped every target")
