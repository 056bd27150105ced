"""The fleet's status and its page, in headless Chromium against real nodes."""

import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright
from safetensors.numpy import save

from product import BINARY_PATH, TIMEOUT_SECONDS, run_command, start_cluster, wait_until

MARKUP_LABEL = '</td></script><img src=x onerror="document.title=1"> &amp; ${x} ' + "W" * 900
BROWSER_NAMES = ["chromium", "chromium-browser", "google-chrome"]

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


def create_checkpoint(value):
    return save({"weight": np.full(16, value, np.float32)})


def create_token(cluster, team, role):
    flags = [f"--cluster-key-file={cluster.cluster_key_file}", f"--team={team}", f"--role={role}"]
    return run_command("token", "create", *flags)["token"]


def get_fleet_status(cluster):
    return cluster.nodes[0].http.get("/v1/fleet").json()


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """Six nodes in 3 regions, which all serve 2 of the 3 contributions to the pool `chat`."""
    with start_cluster(tmp_path_factory.mktemp("fleet"), 6, 3) as cluster:
        http = cluster.nodes[0].http
        for pool in ["chat", "empty"]:
            url = f"/v1/pools/{pool}?strategy=average"
            http.put(url, content=create_checkpoint(1)).raise_for_status()
        for value, team, label in [
            (2, "vision", MARKUP_LABEL),
            (3, "vision", ""),
            (4, "speech", ""),
        ]:
            pushed = http.post(
                "/v1/pools/chat/contributions",
                params={"label": label},
                content=create_checkpoint(value),
                headers={"Authorization": f"Bearer {create_token(cluster, team, 'write')}"},
            )
        cluster.nodes[0].run_command(
            "retract", "chat", pushed.json()["contribution_id"], "--wait=fleet"
        )
        wait_until(
            lambda: [pool["versions"] for pool in get_fleet_status(cluster)["pools"]],
            lambda pools: [[entry["node_count"] for entry in pool] for pool in pools] == [[6], [6]],
        )
        yield cluster


@pytest.fixture(scope="module")
def browser():
    path = next(filter(None, map(shutil.which, BROWSER_NAMES)), None)
    assert path, f"these tests need one of {BROWSER_NAMES} on PATH"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=["--disable-quic"])


@pytest.fixture
def page(browser, fleet):
    """The page of node 0. A script error, a CSP violation or another host fails the test."""
    problems = []
    origin = fleet.nodes[0].url + "/"
    with browser.new_context(viewport={"width": 1280, "height": 900}) as context:
        page = context.new_page()
        page.on("pageerror", problems.append)
        page.on("console", lambda entry: "401" in entry.text or problems.append(entry.text))
        page.on("request", lambda sent: sent.url.startswith(origin) or problems.append(sent.url))
        page.goto(origin)
        yield page
    assert problems == []


def submit_token(page, token):
    page.get_by_label("Team token").fill(token)
    page.get_by_role("button", name="Show the fleet").click()


def test_shows_data_only_while_the_token_is_valid(fleet, page):
    assert "region-0" not in page.content()
    submit_token(page, "invalid")
    expect(page.locator("#error")).to_contain_text("malformed")
    token = create_token(fleet, "viewer", "read")
    submit_token(page, token)
    expect(page.locator("#summary")).to_contain_text("6 of 6 nodes")
    fleet.nodes[0].run_command("token", "revoke", token)
    expect(page.locator("#error")).to_contain_text("revoked")
    expect(page.locator("#fleet")).to_be_hidden()
    assert page.evaluate("sessionStorage.length") == 0


def test_shows_versions_teams_and_labels_as_text(fleet, page):
    submit_token(page, fleet.admin_token)
    digest = fleet.nodes[0].http.get("/v1/pools/chat/version").json()["set_digest"][:12]
    summary = f"6 of 6 nodes serve {digest}. No divergence alarms."
    expect(page.locator("#summary")).to_have_text(summary)
    expect(page.locator("#regions h3")).to_have_text(["region-0", "region-1", "region-2"])
    expect(page.locator("#regions button")).to_have_text(["A"] * 6)
    expect(page.locator("#history code").first).to_have_text(digest)
    cells = page.locator("#teams td:not(:nth-child(3))")
    expect(cells).to_have_text(["vision", "2", "0", "speech", "0", "1"])
    assert page.locator("#pushes .label").last.text_content() == MARKUP_LABEL
    assert (page.locator("img").count(), page.title()) == (0, "mergemesh fleet")
    assert page.evaluate("document.documentElement.scrollWidth") == 1280

    page.locator("#regions button").last.click()
    expect(page.locator("#selected-node")).to_contain_text("region-2")
    page.get_by_label("Pool").select_option("empty")
    expect(page.locator("#teams")).to_have_text("None.")
    page.reload()
    expect(page.get_by_label("Pool")).to_have_value("empty")


def test_policy_blocks_markup_from_strings(browser, fleet):
    with browser.new_context() as context:
        page = context.new_page()
        page.goto(fleet.nodes[0].url)
        with pytest.raises(Exception, match="TrustedHTML"):
            page.evaluate("() => { document.body.innerHTML = '<b>text</b>' }")


def test_shows_divergence_and_lag(fleet, page):
    """Healthy nodes cannot diverge, so this test edits a real response."""
    status = get_fleet_status(fleet)
    versions = status["pools"][0]["versions"]
    versions[0] |= {"node_count": 4, "divergent": True}
    versions.append(versions[0] | {"model_hash": "f" * 64, "node_count": 1})
    status["nodes"][1]["pools"][0] |= {"version_index": 1, "lag_seconds": 7.5, "pending_count": 3}
    status["nodes"][2]["pools"][0] |= {"version_index": None, "withdrawn": True}
    status["nodes"][2]["divergence_alarm_count"] = 1
    for node in status["nodes"]:
        node["record_count"] = 9
    page.route("**/v1/fleet", lambda route: route.fulfill(json=status))
    submit_token(page, fleet.admin_token)
    alarms = ["several model hashes", "stopped serving chat", "raised a divergence alarm"]
    expect(page.locator("#alarms p")).to_contain_text(alarms)
    expect(page.locator("#regions button")).to_have_text(list("AB!AAA"))
    expect(page.locator("#regions p").first).to_contain_text("7.5 s, 3 pending")
    expect(page.locator("#lagging-nodes tbody .marker")).to_have_text(["!", "B"])


def test_counts_payload_traffic_between_regions(fleet):
    metrics = fleet.nodes[0].http.get("/metrics").text
    prefix = 'mergemesh_cross_region_payload_bytes_total{direction="sent"} '
    byte_count = int(metrics.partition(prefix)[2].split()[0])
    assert 0 < byte_count < fleet.nodes[0].http.get("/v1/status").json()["bytes_sent"]["payload"]


def test_concurrent_viewers_share_a_query(fleet):
    with ThreadPoolExecutor(16) as executor:
        statuses = list(executor.map(get_fleet_status, [fleet] * 64))
    seconds = sorted({np.datetime64(status["queried_at"][:-1]) for status in statuses})
    assert all(gap >= np.timedelta64(1900, "ms") for gap in np.diff(seconds))


def test_page_and_command_show_a_paused_node_until_it_resumes(fleet, page):
    submit_token(page, fleet.admin_token)
    node, paused_node = fleet.nodes[0], fleet.nodes[5]
    paused_id = paused_node.http.get("/v1/status").json()["node_id"][:12]
    command = [BINARY_PATH, "status", "--fleet", f"--url={node.url}", f"--token={node.admin_token}"]
    os.kill(paused_node.process_id, signal.SIGSTOP)
    try:
        expect(page.locator("#summary")).to_contain_text("1 node did not answer")
        expect(page.locator("#silent-nodes code")).to_have_text([paused_id])
        assert page.locator("#regions button").last.text_content() in "?\N{MULTIPLICATION SIGN}"
        last_line = subprocess.check_output(command, text=True).splitlines()[-1].split()
        assert (last_line[0], last_line[-1] in ["silent", "down"]) == (paused_id, True)
    finally:
        os.kill(paused_node.process_id, signal.SIGCONT)
    expect(page.locator("#summary")).to_contain_text("6 of 6 nodes")
    wait_until(
        lambda: subprocess.check_output(command), lambda text: b"All nodes are ready" in text
    )
