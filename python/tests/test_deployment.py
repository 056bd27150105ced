"""The files in deploy/: their settings start a fleet, and their queries return data."""

import json
import os
import re
import socket
import ssl
import subprocess
from contextlib import ExitStack, contextmanager

import httpx
import numpy as np
import yaml
from safetensors.numpy import save

from product import (
    BINARY_PATH,
    REPOSITORY_ROOT,
    create_environment,
    run_command,
    start_cluster,
    wait_until,
)

DEPLOY_DIRECTORY = REPOSITORY_ROOT / "deploy"


@contextmanager
def run_process(command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def find_free_port():
    with socket.create_server(("", 0)) as server:
        return server.getsockname()[1]


def get_status_code(url, **options):
    try:
        return httpx.get(url, trust_env=False, **options).status_code
    except httpx.TransportError:
        return None


def test_settings_of_image_and_stateful_set_start_a_fleet(tmp_path):
    """Each pod is a process. Loopback addresses replace its names, and `tmp_path` its volumes."""
    documents = yaml.safe_load_all((DEPLOY_DIRECTORY / "kubernetes.yaml").read_text())
    stateful_set = next(entry for entry in documents if entry["kind"] == "StatefulSet")["spec"]
    (container,) = stateful_set["template"]["spec"]["containers"]
    image_text = (DEPLOY_DIRECTORY / "Containerfile").read_text()
    settings = dict(re.findall(r"(MERGEMESH_\w+)=(\S+)", image_text))
    settings |= {entry["name"]: entry["value"] for entry in container["env"] if "value" in entry}

    run_command("keygen", "--output", tmp_path / "cluster.key")
    options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=mergemesh -out tls.crt -keyout tls.key"
    subprocess.run(["openssl", *options.split()], cwd=tmp_path, check=True)
    subnet = f"127.3.{os.getpid() % 256}"
    hosts = [f"{subnet}.{index + 1}" for index in range(stateful_set["replicas"])]
    seed_name = f"{stateful_set['serviceName']}.$(NAMESPACE).svc"
    probe = container["readinessProbe"]["httpGet"]
    port = next(port for port in container["ports"] if port["name"] == probe["port"])
    tls_context = ssl.create_default_context(cafile=tmp_path / "tls.crt")
    tls_context.check_hostname = False
    with ExitStack() as stack:
        for host in hosts:
            volume = tmp_path / host
            (volume / "lost+found").mkdir(parents=True)
            replacements = {
                f"$(POD_NAME).{seed_name}": host,
                f"{seed_name}:7400": ",".join(f"{seed}:7400" for seed in hosts),
                "0.0.0.0": host,
                "/var/lib/mergemesh": str(volume),
                "/etc/mergemesh": str(tmp_path),
            }
            environment = create_environment()
            for name, value in settings.items():
                for old, new in replacements.items():
                    value = value.replace(old, new)
                environment[name] = value
            stack.enter_context(run_process([BINARY_PATH, "node"], env=environment))
        urls = [
            f"{probe['scheme'].lower()}://{host}:{port['containerPort']}{probe['path']}"
            for host in hosts
        ]
        wait_until(
            lambda: {get_status_code(url, verify=tls_context) for url in urls},
            lambda status_codes: status_codes == {200},
        )


def test_every_query_of_the_dashboard_returns_data(tmp_path):
    dashboard = json.loads((DEPLOY_DIRECTORY / "grafana.json").read_text())
    queries = [
        target["expr"].replace("$job", "mergemesh").replace("$__rate_interval", "1m")
        for panel in dashboard["panels"]
        for target in panel["targets"]
    ]
    assert queries
    with start_cluster(tmp_path / "cluster", 3) as cluster:
        http, model = cluster.nodes[0].http, save({"weight": np.ones(16, np.float32)})
        http.put("/v1/pools/chat?strategy=average", content=model).raise_for_status()
        http.post("/v1/pools/chat/contributions", content=model).raise_for_status()
        scrape_config = {
            "job_name": "mergemesh",
            "scrape_interval": "1s",
            "authorization": {"credentials": cluster.admin_token},
            "static_configs": [
                {"targets": [httpx.URL(n.url).netloc.decode() for n in cluster.nodes]}
            ],
        }
        (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [scrape_config]}))
        address = f"127.0.0.1:{find_free_port()}"
        with run_process(
            [
                "prometheus",
                f"--web.listen-address={address}",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=data",
            ],
            cwd=tmp_path,
        ):
            wait_until(lambda: get_status_code(f"http://{address}/-/ready"), lambda s: s == 200)

            def list_empty_queries():
                url = f"http://{address}/api/v1/query"
                responses = [httpx.get(url, params={"query": q}, trust_env=False) for q in queries]
                results = [r.raise_for_status().json()["data"]["result"] for r in responses]
                return [query for query, result in zip(queries, results, strict=True) if not result]

            wait_until(list_empty_queries, lambda empty_queries: not empty_queries)
