"""The fleet page's search shows a slot as empty if its live contribution is in a second slot too.

Promise: `slot:NAME` matches exactly (fleet.md, U88).
Trigger: a team pushes one checkpoint to its slots `daily` and `best`.
Expected: `slot:daily` and `slot:best` each list one contribution.
With the bug: one of them lists none.
Control: the slots get different checkpoints. It needs playwright and /usr/bin/chromium.
"""

from playwright.sync_api import sync_playwright

from operations import *


def check_case(is_control):
    with OperatedCluster(3) as cluster, sync_playwright() as playwright:
        start_cluster(cluster)
        for index, slot in ((1, "daily"), (1 + is_control, "best")):
            path = f"/v1/pools/sum/contributions?slot={slot}"
            cluster.send_write(0, "POST", path, encode_tensors(create_delta(index)))
        page = playwright.chromium.launch(executable_path="/usr/bin/chromium").new_page()
        page.goto(f"http://127.0.2.1:{HTTP_PORT}/#sum/contributions")
        page.fill("#token", cluster.token)
        page.press("#token", "Enter")
        page.wait_for_selector("#contributions tbody tr")
        violations = []
        for slot in ("daily", "best"):
            page.fill("#search", f"slot:{slot}")
            page.wait_for_timeout(500)
            row_count = page.locator("#contributions tbody tr").count()
            violations += [f"slot:{slot} lists {row_count} contributions, expected 1"] * (row_count != 1)
        return violations


run_case(check_case)
