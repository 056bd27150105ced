"""Behind a load balancer, the fleet page shows a cut-off node's listing without the partition notice.

Needs playwright and `chromium`.
Promise: monitoring.md: "The listings have only that node's records, so every tab has a notice while it does not reach 3
or more nodes".
Trigger: 1 node of 4 is cut off, and stays ready. The others retract a contribution. A proxy sends each request of the
page to a random node.
Expected: the page shows the contribution as retracted, or has the notice.
With the bug: `createPartitionNotice` reads `/v1/fleet`, and the listing is another request. If they reach different
sides, the page shows the contribution as live, without a notice and as "Seen from" a connected node.
Control: the proxy sends every request to the cut-off node.
"""

from hub_support import *

STATE_SCRIPT = """() => [
    document.querySelector("#contributions td[data-heading=State]")?.innerText,
    Boolean(document.querySelector("#partition")) || !document.querySelector("#error").hidden,
    document.querySelector("#query-time").innerText,
]"""
BROWSER_FLAGS = ["--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update"]


def run_test(is_control):
    from playwright.sync_api import sync_playwright

    with Cluster(4) as cluster, sync_playwright() as playwright:
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 1)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [1])
        cluster.isolate_nodes([0])
        cluster.retract_contribution(1, contribution_id)
        time.sleep(25)
        assert cluster.is_ready(0), "a health check would remove the cut-off node"
        url = start_balancer(lambda _: 0 if is_control else random.choice(cluster.nodes))
        page = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_FLAGS).new_page()
        page.goto(url + "/#sum/contributions")
        page.get_by_label("Team token").fill(cluster.token)
        page.get_by_role("button", name="Show the fleet").click()
        page.wait_for_selector("#contributions td")

        def find_stale_page():
            state, has_notice, source = page.evaluate(STATE_SCRIPT)
            return state == "live" and not has_notice and source

        source = wait_until(find_stale_page, 15 if is_control else 150, 0.5)
        return [f"the page shows the retracted contribution as live, without a notice: {source}"] * bool(source)


run_script(run_test)
