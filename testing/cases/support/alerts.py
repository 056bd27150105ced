"""Extends the helper module `operations` with a Prometheus that evaluates deploy/alerts.yml."""

import contextlib

from operations import *

ALERTS_PATH = Path(__file__).parents[3] / "deploy/alerts.yml"


@contextlib.contextmanager
def run_prometheus(cluster):
    job = {"job_name": "mergemesh", "authorization": {"credentials": cluster.create_token("prometheus", "read")}}
    job["static_configs"] = [{"targets": [f"127.0.2.{node + 1}:{HTTP_PORT}" for node in cluster.nodes]}]
    intervals = {"scrape_interval": "2s", "evaluation_interval": "2s"}
    config_path = cluster.directory / "prometheus.yml"
    config_path.write_text(json.dumps({"global": intervals, "rule_files": [str(ALERTS_PATH)], "scrape_configs": [job]}))
    flags = [f"--config.file={config_path}", f"--storage.tsdb.path={cluster.directory}/tsdb"]
    process = subprocess.Popen(["prometheus", *flags, "--web.listen-address=127.0.0.1:9090"], stderr=subprocess.DEVNULL)
    try:
        assert wait_until(lambda: len(query_prometheus("mergemesh_ready==1")) == len(cluster.nodes), 40, 1)
        yield
    finally:
        process.kill()
        process.wait()


def query_prometheus(expression):
    connection = http.client.HTTPConnection("127.0.0.1", 9090, timeout=5)
    try:
        connection.request("GET", f"/api/v1/query?query={expression}")
        return json.load(connection.getresponse())["data"]["result"]
    except (OSError, ValueError):
        return []


def list_alert_names():
    """Returns the alerts that are pending or firing."""
    return {series["metric"]["alertname"] for series in query_prometheus("ALERTS")}
