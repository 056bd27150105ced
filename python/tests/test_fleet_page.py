"""The fleet's status and its page, in headless Chromium against real nodes."""

import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright
from safetensors.numpy import save

from product import BINARY_PATH, TIMEOUT_SECONDS, run_command, start_cluster, wait_until
from relayed_cluster import create_relayed_cluster

MARKUP_LABEL = '</td></script><img src=x onerror="document.title=1"> &amp; ${x} ' + "W" * 900
BROWSER_NAMES = ["chromium", "chromium-browser", "google-chrome"]
BROWSER_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
DEFECTS_BINARY_PATH = os.environ.get("MERGEMESH_DEFECTS_BINARY")
LARGE_POOL_SIZE = 105

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


def create_checkpoint(value, element_count=16):
    return save({"weight": np.full(element_count, value, np.float32)})


def create_token(cluster, team, role):
    flags = [f"--cluster-key-file={cluster.cluster_key_file}", f"--team={team}", f"--role={role}"]
    return run_command("token", "create", *flags)["token"]


def create_pool(node, pool, element_count=16):
    base = create_checkpoint(1, element_count)
    node.http.put(f"/v1/pools/{pool}?strategy=average", content=base).raise_for_status()


def push_delta(node, pool, delta, token=None, **parameters):
    """Return the push's response once `node` serves it, so that each push has its own version."""
    headers = {"Authorization": f"Bearer {token or node.admin_token}"}
    url = f"/v1/pools/{pool}/contributions"
    response = node.http.post(url, params=parameters, content=delta, headers=headers)
    push = response.raise_for_status().json()
    wait_until(
        lambda: node.http.get(f"/v1/pools/{pool}/wait?includes={push['contribution_id']}").json(),
        lambda result: result.get("complete"),
    )
    return push


def get_digest(node, pool):
    return node.http.get(f"/v1/pools/{pool}/version").json()["set_digest"]


def get_fleet_status(cluster):
    return cluster.nodes[0].http.get("/v1/fleet").json()


@contextmanager
def pause_nodes(nodes):
    with ExitStack() as exit_stack:
        for node in nodes:
            os.kill(node.process_id, signal.SIGSTOP)
            exit_stack.callback(os.kill, node.process_id, signal.SIGCONT)
        yield


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """Six nodes in 3 regions, which all serve 2 of the 4 contributions to the pool `chat`."""
    with start_cluster(tmp_path_factory.mktemp("fleet"), 6, 3) as cluster:
        node = cluster.nodes[0]
        vision, speech = (create_token(cluster, team, "write") for team in ["vision", "speech"])
        for pool in ["chat", "empty", "large"]:
            create_pool(node, pool)
        push_delta(node, "chat", create_checkpoint(2), vision, label=MARKUP_LABEL)
        mistake = push_delta(node, "chat", create_checkpoint(3), speech, label="mistake")
        node.run_command("pin", "chat", "paper")
        push_delta(node, "chat", create_checkpoint(4), vision, label="monday", slot="daily")
        node.run_command("retract", "chat", mistake["contribution_id"], "--wait=fleet")
        push_delta(node, "chat", create_checkpoint(5), vision, slot="daily", weight=2.5)
        node.http.post("/v1/pools/chat/channels/production").raise_for_status()
        for index in range(LARGE_POOL_SIZE):
            push_delta(node, "large", create_checkpoint(10 + index), label=f"run-{index}")
        wait_until(
            lambda: [pool["versions"] for pool in get_fleet_status(cluster)["pools"]],
            lambda pools: [pool and pool[0]["node_count"] for pool in pools] == [6] * 3,
        )
        yield cluster


@pytest.fixture(scope="module")
def browser():
    path = next(filter(None, map(shutil.which, BROWSER_NAMES)), None)
    assert path, f"these tests need one of {BROWSER_NAMES} on PATH"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=BROWSER_FLAGS)


@pytest.fixture
def open_page(browser):
    """Opens a node's page. A script error, a CSP violation or another host fails the test."""
    problems = []
    with browser.new_context(viewport={"width": 1280, "height": 900}) as context:

        def open_node_page(node, fragment="", *, is_signed_in=True):
            page, origin = context.new_page(), node.url + "/"
            page.on("pageerror", problems.append)
            expected_status = re.compile("status of (401|503)")
            page.on("console", lambda log: expected_status.search(log.text) or problems.append(log))
            page.on("request", lambda sent: sent.url.startswith(origin) or problems.append(sent))
            page.goto(origin + fragment)
            if is_signed_in:
                submit_token(page, node.admin_token)
            return page

        yield open_node_page
    assert problems == []


def submit_token(page, token):
    page.get_by_label("Team token").fill(token)
    page.get_by_role("button", name="Show the fleet").click()


def get_cells(page, section, heading):
    return page.locator(f"#{section} td[data-heading='{heading}']")


def test_shows_data_only_while_the_token_is_valid(fleet, open_page):
    page = open_page(fleet.nodes[0], is_signed_in=False)
    assert "region-0" not in page.content()
    submit_token(page, "токен")
    expect(page.locator("#error")).to_contain_text("must be ASCII")
    submit_token(page, "invalid")
    expect(page.locator("#error")).to_contain_text(re.compile("rejected.*malformed"))
    token = create_token(fleet, "viewer", "read")
    submit_token(page, token)
    expect(page.locator("#summary")).to_contain_text("6 nodes")
    fleet.nodes[0].run_command("token", "revoke", token)
    expect(page.locator("#error")).to_contain_text("revoked")
    assert "region-0" not in page.content()
    assert page.evaluate("sessionStorage.length") == 0


def test_shows_versions_nodes_and_teams(fleet, open_page):
    page = open_page(fleet.nodes[0], "#chat")
    summary = f"6 of 6 nodes serve {get_digest(fleet.nodes[0], 'chat')}"
    expect(page.locator("#summary")).to_have_text(summary)
    expect(page.locator("#alarms")).to_be_empty()
    expect(page.locator("#regions h3")).to_have_text(["region-0", "region-1", "region-2"])
    expect(page.locator("#regions button")).to_have_text(["A"] * 6)
    cells = page.locator("#teams td:not(:nth-child(3))")
    expect(cells).to_have_text(["vision", "2", "0", "speech", "0", "1"])
    page.locator("#regions button").last.click()
    expect(page.locator("#selected-node")).to_contain_text("region-2")
    page.get_by_role("link", name="speech").click()
    expect(get_cells(page, "contributions", "Label")).to_have_text(["mistake"])


def test_searches_contributions_and_shows_labels_as_text(fleet, open_page):
    page = open_page(fleet.nodes[0], "#chat/contributions")
    states = get_cells(page, "contributions", "State")
    expect(states).to_have_text(["live", "replaced", "retracted", "live"])
    expect(get_cells(page, "contributions", "Weight")).to_have_text(["2.5", "1", "1", "1"])
    assert page.locator(".label").last.text_content() == MARKUP_LABEL
    assert (page.locator("img").count(), page.title()) == (0, "mergemesh fleet")
    assert page.evaluate("document.documentElement.scrollWidth") == 1280
    replaced_id = page.locator("#contributions code").nth(1).text_content()
    for query, expected_states in [
        ("MONDAY", ["replaced"]),
        ("speech", ["retracted"]),
        ("daily", ["live", "replaced"]),
        (replaced_id[:12], ["replaced"]),
        ("team:vision state:live", ["live", "live"]),
        ("team:vis", []),
        ("<img", ["live"]),
    ]:
        page.get_by_role("searchbox").clear()
        page.get_by_role("searchbox").press_sequentially(query)
        expect(states).to_have_text(expected_states)


def test_finds_a_contribution_in_each_of_its_slots(tmp_path, open_page):
    with start_cluster(tmp_path, 3, 1) as cluster:
        node = cluster.nodes[0]
        create_pool(node, "chat")
        for value, slot in [(2, "daily"), (2, "best"), (2, "trial"), (3, "trial")]:
            push_delta(node, "chat", create_checkpoint(value), slot=slot, label=f"run-{value}")
        page = open_page(node, "#chat/contributions")
        for slot, expected_label in [("daily", "run-2"), ("trial", "run-3"), ("best", "run-2")]:
            page.get_by_role("searchbox").fill(f"slot:{slot} state:live")
            expect(page.locator("#contributions .label")).to_have_text([expected_label])
        page.close()


def test_pages_reach_every_contribution_and_version(fleet, open_page):
    page = open_page(fleet.nodes[0], "#large/contributions")
    labels = [f"run-{index}" for index in reversed(range(LARGE_POOL_SIZE))]
    for view, page_size in [("contributions", 100), ("history", 50)]:
        page.get_by_role("link", name=view).click()
        for start in range(0, LARGE_POOL_SIZE, page_size):
            if start > 0:
                page.get_by_role("link", name="Older").click()
            expect(page.locator(f"#{view} .label")).to_have_text(labels[start : start + page_size])
        expect(page.get_by_role("link", name="Older")).to_have_count(0)


def test_history_names_the_changes_and_marks_what_is_gone(fleet, open_page):
    page = open_page(fleet.nodes[0], "#chat/history")
    rows = page.locator("#history tbody tr")
    expected_changes = [
        "^added.*vision/dailyremoved.*vision/dailymonday$",
        "^removed.*speechmistake$",
        "^added.*vision/dailymonday$",
        "^added.*speechmistake$",
        "^added.*vision</td>",
    ]
    for index, pattern in enumerate(expected_changes):
        expect(get_cells(page, "history", "Changes").nth(index)).to_have_text(re.compile(pattern))
    states = get_cells(page, "history", "Model").all_text_contents()[:5]
    assert states == ["pinned", "available", "gone", "pinned", "available"]
    digests = get_cells(page, "history", "Set digest").all_text_contents()[:5]
    responses = [fleet.nodes[0].http.get(f"/v1/pools/chat/model?version={key}") for key in digests]
    assert [response.status_code for response in responses] == [200, 200, 410, 200, 200]

    page.get_by_role("searchbox").fill(digests[2][:12])
    expect(rows).to_have_count(1)
    expect(rows).to_contain_text(re.compile("gone.*added.*monday"))
    page.get_by_role("link", name="added").click()
    expect(get_cells(page, "contributions", "State")).to_have_text(["replaced"])
    page.go_back()
    expect(page.get_by_role("searchbox")).to_have_value(digests[2][:12])


def test_lists_pins_and_channels_and_copies_a_whole_digest(fleet, open_page):
    page = open_page(fleet.nodes[0], "#chat/pins")
    expect(page.locator("#channels tbody tr")).to_contain_text(re.compile("production.*possible"))
    expect(page.locator("#pins tbody tr")).to_contain_text(re.compile("paper.*refused"))
    page.locator("#channels").get_by_role("button", name="Copy").click()
    page.context.grant_permissions(["clipboard-read"])
    assert page.evaluate("navigator.clipboard.readText()") == get_digest(fleet.nodes[0], "chat")


def test_selected_pool_outlasts_other_pools_and_back_restores_it(fleet, open_page):
    node = fleet.nodes[0]
    page = open_page(node)
    page.get_by_role("link", name="chat").click()
    page.get_by_label("Pool").select_option("empty")
    expect(page.locator("#teams")).to_contain_text("None.")
    page.go_back()
    expect(page.locator("#teams")).to_contain_text("vision")
    create_pool(node, "added")
    expect(page.locator("option")).to_have_text(["All pools", "added", "chat", "empty", "large"])
    expect(page.get_by_label("Pool")).to_have_value("chat")
    page.get_by_label("Pool").select_option("added")
    page.reload()
    expect(page.locator("#teams")).to_contain_text("None.")
    node.http.delete("/v1/pools/added").raise_for_status()
    expect(page.locator("#missing-pool")).to_contain_text("no pool named added")
    page.get_by_role("link", name="Show all pools").click()
    expect(get_cells(page, "pools", "Pool")).to_have_text(["chat", "empty", "large"])


def test_refresh_keeps_the_selection_the_focus_and_the_scroll_positions(cluster, open_page):
    node = cluster.nodes[0]
    create_pool(node, "page-refresh")
    for value in range(2, 40):
        push_delta(node, "page-refresh", create_checkpoint(value), label=MARKUP_LABEL)
    page = open_page(node, "#page-refresh/contributions")
    page.get_by_role("button", name="Copy").nth(30).click()
    label = page.locator(".label").nth(30).element_handle()
    label.evaluate("label => { label.scrollTop = 20 }")
    get_state = "label => [`${getSelection()}`, document.activeElement.ariaLabel, label.scrollTop]"
    state, label_top = label.evaluate(get_state), label.bounding_box()["y"]
    assert (len(state[0]), state[2]) == (64, 20)
    assert page.evaluate("scrollY") > 0
    push_delta(node, "page-refresh", create_checkpoint(40), label="latest")
    expect(page.locator(".label").first).to_have_text("latest")
    assert label.evaluate(get_state) == state
    # The browser scrolls by whole pixels, and a row's height is fractional.
    assert label.bounding_box()["y"] == pytest.approx(label_top, abs=1)


@pytest.mark.parametrize("view", ["", "chat", "chat/contributions", "chat/history", "chat/pins"])
def test_every_cell_fits_a_phone(fleet, open_page, view):
    page = open_page(fleet.nodes[0], f"#{view}")
    page.set_viewport_size({"width": 360, "height": 740})
    expect(page.locator("td code").first).to_be_visible()
    expect(page.get_by_text("Loading…")).to_have_count(0)
    get_edges = "elements => elements.map((element) => element.getBoundingClientRect().right)"
    assert max(page.locator("td, td *, input, select").evaluate_all(get_edges)) <= 360
    assert page.evaluate("document.documentElement.scrollWidth") == 360


def test_policy_blocks_markup_from_strings(browser, fleet):
    with browser.new_context() as context:
        page = context.new_page()
        page.goto(fleet.nodes[0].url)
        with pytest.raises(Exception, match="TrustedHTML"):
            page.evaluate("() => { document.body.innerHTML = '<b>text</b>' }")


def test_shows_two_model_hashes_and_the_lag_of_every_pool(fleet, open_page):
    """Real nodes repair a divergence before a query is sure to see it, so this edits a response."""
    status = get_fleet_status(fleet)
    index = [pool["pool"] for pool in status["pools"]].index("chat")
    versions = status["pools"][index]["versions"]
    versions[0] |= {"node_count": 5, "divergent": True}
    versions.append(versions[0] | {"model_hash": "f" * 64, "node_count": 1})
    node_statuses = [node["pools"][index] for node in status["nodes"]]
    node_statuses[1] |= {"version_index": 1, "lag_seconds": 7.5, "pending_count": 3}
    node_statuses[2] |= {"version_index": None, "withdrawn": True}
    status["nodes"][2]["divergence_alarm_count"] = 1
    for node in status["nodes"]:
        node["record_count"] = 9
    page = open_page(fleet.nodes[0], is_signed_in=False)
    page.route("**/v1/fleet", lambda route: route.fulfill(json=status))
    submit_token(page, fleet.admin_token)
    alarms = ["several model hashes", "stopped serving chat", "raised a divergence alarm"]
    expect(page.locator("#alarms p")).to_contain_text(alarms)
    expect(get_cells(page, "pools", "Highest lag")).to_have_text(["7.5 s", "0.0 s", "0.0 s"])
    page.get_by_role("link", name="chat").click()
    expect(page.locator("#regions button")).to_have_text(list("AB!AAA"))
    expect(page.locator("#regions p").first).to_contain_text("7.5 s, 3 pending")
    markers = page.locator("#lagging-nodes tbody .marker")
    expect(markers).to_have_text(["!", "B"])

    page.locator("#lagging-nodes code").nth(1).click()
    node_statuses[2] |= {"version_index": 0, "withdrawn": False}
    expect(markers).to_have_text(["B", "A"])
    assert page.evaluate("`${getSelection()}`") == status["nodes"][1]["node_id"]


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


def test_page_and_command_show_a_paused_node_until_it_resumes(fleet, open_page):
    node, paused_node = fleet.nodes[0], fleet.nodes[5]
    page = open_page(node, "#chat")
    paused_id = paused_node.http.get("/v1/status").json()["node_id"]
    command = [BINARY_PATH, "status", "--fleet", f"--url={node.url}", f"--token={node.admin_token}"]
    with pause_nodes([paused_node]):
        expect(page.locator("#summary")).to_contain_text("1 node did not answer")
        expect(page.locator("#silent-nodes code")).to_have_text([paused_id])
        assert page.locator("#regions button").last.text_content() in "?\N{MULTIPLICATION SIGN}"
        last_line = subprocess.check_output(command, text=True).splitlines()[-1].split()
        assert (last_line[0], last_line[-1] in ["silent", "down"]) == (paused_id[:12], True)
    expect(page.locator("#summary")).to_contain_text("6 of 6 nodes")
    wait_until(
        lambda: subprocess.check_output(command), lambda text: b"All nodes are ready" in text
    )


def test_marks_the_data_as_stale_while_its_own_node_hangs(fleet, open_page):
    page = open_page(fleet.nodes[0], "#chat")
    expect(page.locator("#summary")).to_contain_text("6 of 6 nodes")
    with pause_nodes([fleet.nodes[0]]):
        expect(page.locator("#error")).to_contain_text("did not answer within 2 s")
        expect(page.locator("#fleet")).to_have_class("stale")
    expect(page.locator("#error")).to_be_hidden()
    expect(page.locator("#fleet")).to_have_class("")


def start_pool(cluster, element_count=16):
    """Start every node, and return node 0 once all serve the pool `chat`."""
    cluster.start_nodes(range(len(cluster.relays)))
    cluster.wait_until_serving("/readyz")
    create_pool(cluster.nodes[0], "chat", element_count)
    cluster.wait_until_serving("/v1/pools/chat/version")
    return cluster.nodes[0]


def test_describes_its_own_node_until_that_has_caught_up(tmp_path, open_page):
    with create_relayed_cluster(tmp_path, 3) as cluster:
        cluster.start_nodes([0])
        page = open_page(cluster.nodes[0])
        expect(page.locator("#own-node")).to_contain_text("has not caught up with 2 other nodes")
        assert cluster.nodes[0].http.get("/v1/status").status_code == 503
        expect(page.locator("#own-node td")).to_have_count(0)
        expect(page.locator("#error")).to_be_hidden()
        cluster.start_nodes([1, 2])
        expect(page.locator("#summary")).to_have_text("3 nodes, 0 pools.")
        expect(page.locator("#own-node")).to_be_hidden()
        page.close()


def test_lists_every_node_beyond_a_partition(tmp_path, open_page):
    with create_relayed_cluster(tmp_path, 12) as cluster:
        node = start_pool(cluster)
        page = open_page(node, "#chat")
        expect(page.locator("#summary")).to_contain_text("12 of 12 nodes")
        cluster.set_partition([0, 1, 2])
        expect(get_cells(page, "silent-nodes", "State")).to_have_text(["down"] * 9)
        push_delta(node, "chat", create_checkpoint(2))
        digest = get_digest(node, "chat")
        expect(page.locator("#summary")).to_contain_text(f"3 of 12 nodes serve {digest}")
        cluster.set_partition([])
        expect(page.locator("#summary")).to_have_text(f"12 of 12 nodes serve {digest}")
        page.close()


def test_says_on_every_tab_that_its_node_is_cut_off(tmp_path, open_page):
    with create_relayed_cluster(tmp_path, 4) as cluster:
        page = open_page(start_pool(cluster), "#chat/contributions")
        expect(page.locator("#contributions")).to_contain_text("0 of 0 contributions")
        expect(page.locator("#partition")).to_be_hidden()
        cluster.set_partition([0])
        for tab in ["Contributions", "History", "Pins and channels"]:
            page.get_by_role("link", name=tab).click()
            expect(page.locator("#partition")).to_contain_text("does not reach 3 nodes of 4")
        cluster.set_partition([])
        expect(page.locator("#partition")).to_be_hidden()
        page.close()


def test_says_that_a_load_balancer_has_taken_a_listing_from_a_cut_off_node(tmp_path, open_page):
    with create_relayed_cluster(tmp_path, 4) as cluster:
        node, cut_off_node = start_pool(cluster), cluster.nodes[3]
        page = open_page(node, "#chat/contributions")

        def forward_request(route):
            url = route.request.url.replace(node.url, cut_off_node.url)
            route.fulfill(response=route.fetch(url=url))

        page.route("**/v1/pools/chat/contributions?*", forward_request)
        expect(page.locator("#contributions")).to_contain_text("0 of 0 contributions")
        expect(page.locator("#error")).to_be_hidden()
        cluster.set_partition([3])
        expect(page.locator("#error")).to_contain_text("at this address does not reach")
        cluster.set_partition([])
        expect(page.locator("#error")).to_be_hidden()
        page.close()


def test_marks_gone_versions_of_removed_pins_and_finds_combining_accents(tmp_path, open_page):
    with start_cluster(tmp_path, 3, 1) as cluster:
        node = cluster.nodes[0]
        create_pool(node, "error")
        for value, name in [(2, "kept"), (3, "lost")]:
            label = f"cafe\N{COMBINING ACUTE ACCENT} {name}"
            push = push_delta(node, "error", create_checkpoint(value), label=label)
            node.run_command("pin", "error", name)
            node.run_command("unpin", "error", name)
        node.run_command("retract", "error", push["contribution_id"], "--wait=fleet")
        page = open_page(node, "#error/pins")
        expect(get_cells(page, "pins", "Model")).to_have_text(["available", "gone"])
        page.get_by_role("link", name="History").click()
        expect(page.locator("#history")).to_contain_text("only if another node still has it")
        page.get_by_role("link", name="Contributions").click()
        page.locator("#search").fill("caf\N{LATIN SMALL LETTER E WITH ACUTE} lost")
        expect(page.locator("#contributions")).to_contain_text("1 of 2 contributions")

        # The page has an element with the id `error`.
        page.get_by_label("Pool").select_option("")
        page.get_by_label("Pool").focus()
        page.keyboard.press("ArrowDown")
        expect(page.locator("#teams")).to_be_visible()
        expect(page.get_by_label("Pool")).to_be_focused()
        page.close()


def test_reports_no_silent_node_for_its_own_node_s_pause(fleet, open_page):
    node = fleet.nodes[0]
    for pause_seconds in [6, 12]:
        wait_until(
            lambda: get_fleet_status(fleet)["nodes"],
            lambda nodes: all(entry["state"] == "ready" for entry in nodes),
        )
        with ThreadPoolExecutor(1) as executor:
            with pause_nodes([node]):
                status = executor.submit(get_fleet_status, fleet)
                time.sleep(pause_seconds)
            assert [entry["state"] for entry in status.result()["nodes"]] == ["ready"] * 6


def test_shows_a_payload_that_no_node_holds_as_pending(tmp_path, open_page):
    delta = save({"weight": np.random.default_rng(0).normal(size=1 << 18).astype(np.float32)})
    with create_relayed_cluster(tmp_path, 3) as cluster:
        node = start_pool(cluster, 1 << 18)
        payload_hash = push_delta(node, "chat", delta)["payload_hash"]
        paths = wait_until(
            lambda: list(tmp_path.glob(f"node-*/payloads/**/*{payload_hash}*")),
            lambda paths: len(paths) == 3,
        )
        with pause_nodes(cluster.nodes.values()):
            for path in paths:
                with path.open("r+b") as file:
                    file.seek(1000)
                    file.write(bytes(64))
        page = open_page(node)
        expect(get_cells(page, "pools", "Pending payloads")).to_have_text(["3"])
        expect(page.locator("#alarms")).to_contain_text(payload_hash)
        page.goto(f"{node.url}/#chat/contributions")
        expect(get_cells(page, "contributions", "State")).to_have_text(["pending"])
        push_delta(node, "chat", delta)
        expect(get_cells(page, "contributions", "State")).to_have_text(["live"])
        expect(page.locator("#alarms")).to_be_empty()
        page.close()


@pytest.mark.skipif(not DEFECTS_BINARY_PATH, reason="scripts/test sets MERGEMESH_DEFECTS_BINARY")
def test_raises_an_alarm_for_a_node_that_computes_wrong_models(tmp_path, open_page):
    with create_relayed_cluster(tmp_path, 4, DEFECTS_BINARY_PATH) as cluster:
        node = start_pool(cluster)
        page = open_page(node, "#chat")
        expect(page.locator("#regions button")).to_have_text(list("AAAA"))
        expect(page.locator("#alarms")).to_be_empty()
        cluster.get_data_directory(3).with_suffix(".wrong-model").touch()
        push_delta(node, "chat", create_checkpoint(2))
        alarms = [re.compile(f"{cluster.relays[3].ip}.* stopped serving"), "a divergence alarm"]
        expect(page.locator("#alarms p")).to_contain_text(alarms)
        expect(page.locator("#regions button")).to_have_text(list("AAA!"))
        page.close()


def test_finds_a_version_that_only_other_nodes_have_published(tmp_path, open_page):
    with create_relayed_cluster(tmp_path, 4) as cluster:
        node = start_pool(cluster)
        cluster.set_partition([3])
        url, delta = "/v1/pools/chat/contributions", create_checkpoint(2)
        wait_until(lambda: node.http.post(url, content=delta), lambda push: push.is_success)
        contribution_id = push_delta(node, "chat", delta)["contribution_id"]
        digest = get_digest(node, "chat")
        for command, target in [("pin", "lost"), ("unpin", "lost"), ("retract", contribution_id)]:
            node.run_command(command, "chat", target)
        cluster.set_partition([])
        page = open_page(cluster.nodes[3], "#chat/pins")
        expect(get_cells(page, "pins", "Model")).to_have_text(["gone"])
        page.get_by_role("link", name="History").click()
        for query, expected_text in [
            (digest, "The search of the fleet gives: gone"),
            (digest[:12], "Enter all 64 digits"),
            ("0" * 64, "no reachable node has its manifest"),
        ]:
            page.get_by_role("searchbox").fill(query)
            expect(page.locator("#history")).to_contain_text(expected_text)
        page.close()


def test_history_pairs_a_slot_with_its_own_team(cluster, open_page):
    node = cluster.nodes[0]
    create_pool(node, "page-owners")
    for team, value, slot in [("vision", 2, "day"), ("vision", 3, "day"), ("speech", 2, "night")]:
        token = create_token(cluster, team, "write")
        push_delta(node, "page-owners", create_checkpoint(value), token, slot=slot)
    page = open_page(node, "#page-owners/history")
    expect(get_cells(page, "history", "Changes").first).to_contain_text("speech/night")


def test_shows_the_releases_and_a_refused_node(fleet, open_page):
    status = get_fleet_status(fleet)
    for index, node in enumerate(status["nodes"]):
        node["release"] = "1.0.0" if index < 2 else "2.0.0"
    status |= {"finalized": False, "outdated_peers": ["old-host:7400"]}
    page = open_page(fleet.nodes[0], is_signed_in=False)
    page.route("**/v1/fleet", lambda route: route.fulfill(json=status))
    submit_token(page, fleet.admin_token)
    expect(get_cells(page, "releases", "Release")).to_have_text(["1.0.0", "2.0.0"])
    expect(get_cells(page, "releases", "Nodes")).to_have_text(["2", "4"])
    expect(page.locator("#releases")).to_contain_text("not finalized")
    expect(page.locator("#alarms p")).to_contain_text(["refuses old-host:7400"])


def test_plots_annotations_and_lists_writes_as_text(tmp_path, open_page):
    key = 'mmlu &amp "x" ${x}'
    with start_cluster(tmp_path, 3, 1) as cluster:
        node = cluster.nodes[0]
        create_pool(node, "chat")
        flags = [f"--cluster-key-file={cluster.cluster_key_file}", "--team=vision", "--role=write"]
        token = run_command("token", "create", *flags, f"--subject={MARKUP_LABEL[:70]}")["token"]
        for index, loss in enumerate([3.5, 3.25, 3.375]):
            push_delta(node, "chat", create_checkpoint(2 + index), token, message=MARKUP_LABEL)
            pairs = [f"loss={loss}", f"{key}=0.5", f"note={MARKUP_LABEL}", "commit=0x1f"]
            node.run_command("annotate", "chat", "latest", *pairs)
        node.run_command("promote", "chat", "production", "--message=first release")

        page = open_page(node, "#chat/annotations")
        expect(page.locator("#plots figcaption")).to_have_text(["loss", key])
        points = page.locator('#plots figure[data-key="loss"] circle').all()
        heights = [point.bounding_box()["y"] for point in points]
        assert heights[0] < heights[2] < heights[1]
        for tab, section in [("Annotations", "annotations"), ("History", "history")]:
            page.get_by_role("link", name=tab).click()
            expect(get_cells(page, section, "Annotations").first).to_contain_text(MARKUP_LABEL)
        page.get_by_role("link", name="Audit").click()
        expect(get_cells(page, "audit", "Action")).to_have_count(8)
        page.fill("#search", f"subject:{MARKUP_LABEL[:70]} action:push")
        expect(get_cells(page, "audit", "Message")).to_have_text([MARKUP_LABEL] * 3)
        expect(get_cells(page, "audit", "Subject")).to_have_text([MARKUP_LABEL[:70]] * 3)
        expect(page.locator("img")).to_have_count(0)
        page.fill("#search", "action:set policy")
        expect(page.locator("#audit")).to_contain_text("No write matches.")
        page.fill("#search", "channel:production")
        expect(get_cells(page, "audit", "Message")).to_have_text(["first release"])
        page.close()


@pytest.fixture(scope="module")
def scored_node(tmp_path_factory):
    """A node whose pool `chat` has 3 versions, annotated from the newest to the oldest."""
    with start_cluster(tmp_path_factory.mktemp("scores"), 3, 1) as cluster:
        node, digests = cluster.nodes[0], []
        create_pool(node, "chat")
        for index in range(3):
            push_delta(node, "chat", create_checkpoint(2 + index))
            digests.append(get_digest(node, "chat"))
        for index in (2, 1, 0):
            pairs = [f"loss={3 - index}", f"tokens={(index + 1) * 123456789012}"]
            pairs.append(f"norm={'nan' if index == 1 else index}")
            node.run_command("annotate", "chat", digests[index], *pairs)
        yield node


def open_plot(open_page, node, key):
    plot = open_page(node, "#chat/annotations").locator(f'#plots figure[data-key="{key}"]')
    plot.wait_for()
    return plot


def test_a_plot_shows_every_digit_of_its_ticks(scored_node, open_page):
    plot = open_plot(open_page, scored_node, "tokens")
    left_edges = [tick.bounding_box()["x"] for tick in plot.locator("svg text").all()]
    assert min(left_edges) >= plot.locator("svg").bounding_box()["x"]
    assert plot.locator("svg text").all_text_contents() == ["123456789012", "370370367036"]


def test_a_plot_has_the_oldest_version_first(scored_node, open_page):
    titles = open_plot(open_page, scored_node, "loss").locator("circle title").all_text_contents()
    assert [title.split()[0] for title in titles] == ["3", "2", "1"]


def test_a_plot_has_a_gap_or_a_mark_for_nan(scored_node, open_page):
    plot = open_plot(open_page, scored_node, "norm")
    lines = [line.get_attribute("points").split() for line in plot.locator("polyline").all()]
    assert "nan" in plot.text_content() or all(len(points) < 2 for points in lines)
