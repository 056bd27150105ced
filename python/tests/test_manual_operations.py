"""The commands of docs/operations run on local nodes, with the results that the pages state."""

import os
import re
import shutil
import signal
import socket
import subprocess
from contextlib import ExitStack

import numpy as np
import pytest
import yaml
from safetensors.numpy import save

from manual_pages import MANUAL_DIRECTORY, Page, create_shell_environment
from product import BINARY_PATH, REPOSITORY_ROOT, start_cluster, wait_until


@pytest.fixture
def fleet(tmp_path):
    """Four nodes that serve the pool `chat`. The pages' directory has a copy of their key."""
    with start_cluster(tmp_path / "cluster", node_count=4) as cluster:
        shutil.copy(cluster.cluster_key_file, tmp_path)
        http, model = cluster.nodes[0].http, save({"weight": np.ones(16, np.float32)})
        http.put("/v1/pools/chat?strategy=average", content=model).raise_for_status()
        (tmp_path / "delta.safetensors").write_bytes(save({"weight": np.arange(16, dtype="f4")}))
        cluster.nodes[0].run_command("push", "chat", tmp_path / "delta.safetensors", "--wait=fleet")
        yield cluster


@pytest.fixture
def open_page(fleet, tmp_path):
    environment = create_shell_environment() | {
        "MERGEMESH_URL": fleet.nodes[0].url,
        "MERGEMESH_TOKEN": fleet.admin_token,
    }
    with ExitStack() as stack:
        yield lambda name, **variables: stack.enter_context(
            Page(f"operations/{name}.md", tmp_path, environment | variables)
        )


def get_version(node):
    version = node.http.get("/v1/pools/chat/version").json()
    return version.get("set_digest"), version.get("model_hash")


def wait_for_version(node, expected_version):
    assert all(expected_version)
    wait_until(lambda: get_version(node), lambda version: version == expected_version)


def test_every_alert_has_an_action():
    rules = (REPOSITORY_ROOT / "deploy/alerts.yml").read_text()
    rows = (MANUAL_DIRECTORY / "operations/alerts.md").read_text().splitlines()
    names = [name for row in rows if row.startswith("| `") for name in row.split("|")[1].split(",")]
    expected_names = re.findall(r"alert: Mergemesh(\w+)", rules)
    assert sorted(name.strip(" `") for name in names) == sorted(set(expected_names))


def test_deploy(tmp_path):
    """Loopback addresses replace those of the page's configuration file."""
    with ExitStack() as stack:
        environment = create_shell_environment()
        page = stack.enter_context(Page("operations/deploy.md", tmp_path, environment))
        page.run_through("Configure it")
        page.run_shell(
            "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -out node.pem "
            "-keyout node.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
        )
        # A bound socket that does not listen keeps its port from others, but not from a node.
        addresses = []
        for _ in range(6):
            reservation = stack.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            addresses.append(f"127.0.0.1:{reservation.getsockname()[1]}")
        peer_addresses, http_addresses = addresses[:3], addresses[3:]
        for index in range(3):
            replacements = [peer_addresses[index], http_addresses[index], *peer_addresses * 2]
            template = re.sub(r"[\d.]+:\d+", "{}", (tmp_path / "node.toml").read_text())
            config_path = tmp_path / f"node-{index}.toml"
            config_path.write_text(template.format(*replacements))
            flags = [f"--config={config_path}", f"--data-dir={tmp_path}/node-{index}"]
            command = [BINARY_PATH, "node", *flags]
            stack.callback(stack.enter_context(subprocess.Popen(command, env=environment)).kill)
        page.environment["MERGEMESH_URL"] = f"https://{http_addresses[0]}"
        page.environment["MERGEMESH_CA_FILE"] = "node.pem"
        page.run_shell(
            "curl --fail --silent --retry 120 --retry-delay 1 --retry-all-errors "
            '--cacert node.pem "$MERGEMESH_URL/readyz"'
        )
        assert "eu-west" in page.run_through("Start the fleet")


def test_monitor(open_page, tmp_path):
    page = open_page("monitor")
    assert "chat" in page.run_through("Scrape the metrics")
    shutil.copy(REPOSITORY_ROOT / "deploy/alerts.yml", tmp_path)
    page.run_shell("promtool check config prometheus.yml")
    (job,) = yaml.safe_load((tmp_path / "prometheus.yml").read_text())["scrape_configs"]
    header = f"Authorization: Bearer $(cat {job['authorization']['credentials_file']})"
    metrics = page.run_shell(f'curl --silent --header "{header}" "$MERGEMESH_URL/metrics"')
    assert 'mergemesh_publish_lag_seconds{pool="chat' in metrics


def test_upgrade(open_page):
    """The fault scenario `rolling-upgrade` runs the procedure with the previous release."""
    page = open_page("upgrade")
    page.run_through("Finalize")
    assert page.query("status")["finalized"]


def test_replace_nodes(open_page, fleet):
    node_id = fleet.nodes[3].run_command("status")["node_id"]
    os.kill(fleet.nodes[3].process_id, signal.SIGTERM)
    page = open_page("replace-nodes", NODE_ID=node_id)
    wait_until(lambda: page.query("fleet remove --down-for 0s"), lambda rows: node_id in str(rows))
    page.run_through("Remove a member")
    assert node_id not in str(page.query("fleet remove --down-for 0s"))
    page.query("retract chat --team admin --wait fleet")


def test_manage_keys(open_page, fleet):
    def wait_for_keys(is_expected):
        wait_until(
            lambda: [node["keys"] for node in page.query("status --fleet")["nodes"]],
            lambda rows: len(rows) == 4 and all(row and is_expected(row) for row in rows),
        )

    page = open_page("manage-keys")
    page.run_through("Revoke a token")
    (old_key,) = page.query("status --fleet")["nodes"][0]["keys"]["cluster_keys"]
    process_ids = " ".join(str(node.process_id) for node in fleet.nodes)
    page.run_shell(
        f'install_keys() {{ cat "$@" >{fleet.cluster_key_file}; kill -HUP {process_ids}; }}'
    )
    page.run_through("1. Accept the new key")
    wait_for_keys(lambda row: len(row["cluster_keys"]) == 2 and row["cluster_keys"][0] == old_key)
    page.run_through("2. Use it")
    wait_for_keys(
        lambda row: row["cluster_keys"][1] == old_key and row["other_key_connection_count"] == 0
    )
    page.run_through("3. Drop the old key")
    wait_for_keys(lambda row: old_key not in row["cluster_keys"])
    assert fleet.nodes[0].http.get("/v1/pools").status_code == 401
    page.query("retract chat --team admin --wait fleet")


def test_back_up_and_recover(open_page, fleet, tmp_path):
    expected_version = get_version(fleet.nodes[0])
    page = open_page("back-up", BACKUP_LOCATION="backup", DATA_DIRECTORY="cluster/node-0")
    page.run_through("Test the backup")
    with start_cluster(tmp_path / "drill", node_count=3) as drill:
        wait_for_version(drill.nodes[2], expected_version)

    page = open_page("recover", BACKUP_LOCATION="backup", DATA_DIRECTORY="recovered/node-0")
    page.run_through("Every disk is lost")
    shutil.copy(fleet.cluster_key_file, tmp_path / "recovered")
    with start_cluster(tmp_path / "recovered", node_count=3) as recovered:
        wait_for_version(recovered.nodes[2], expected_version)
        page.query(f"list chat --url {recovered.nodes[2].url}")

    page.query("pool delete chat --purge")
    page.environment |= {"DATA_DIRECTORY": "cluster/node-0", "NEW_DATA_DIRECTORY": "extra-node"}
    page.run_through("A pool was purged by mistake")
    seed = page.query("status --fleet")["nodes"][0]["address"]
    page.run_shell(
        "mergemesh node --data-dir extra-node --cluster-key-file cluster.key "
        f"--listen 127.0.0.1:0 --http-listen 127.0.0.1:0 --seed {seed} &"
    )
    for node in fleet.nodes:
        wait_for_version(node, expected_version)


def test_delete_a_pool(open_page, fleet):
    expected_version = get_version(fleet.nodes[0])
    page = open_page("delete-a-pool")
    assert "chat" in page.run_through("Delete it")
    assert page.query("pool list")["pools"] == []
    page.run_through("Restore it")
    wait_for_version(fleet.nodes[0], expected_version)
    page.query("pool delete chat")
    page.run_through("Free its space")
    assert page.query("pool list")["pools"] == page.query("pool list --deleted")["pools"] == []
