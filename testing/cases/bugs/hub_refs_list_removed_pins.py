"""The Hub protocol lists an unpinned name as a tag, and a moved name twice.

Trigger: an admin unpins `paper`, and the name is pinned again to a later version, as versions.md describes for
moving a name. The control pins only the later version.
Expected: `refs` has one tag `paper`, with the commit of the later version.
With the bug: it has two tags `paper`, one with the commit of the unpinned version. `list_repo_refs` returns both,
in digest order.
"""

from write_semantics import *


def check_tags(cluster, is_control):
    cluster.push_checked("red", "A", "--wait", "fleet")
    if not is_control:
        cluster.run_checked("red", "pin", POOL, "paper")
        cluster.run_checked("admin", "unpin", POOL, "paper")
    cluster.push_checked("red", "B", "--wait", "fleet")
    set_digest = cluster.run_checked("red", "pin", POOL, "paper")["set_digest"]
    tags = cluster.send_request(0, "GET", f"/api/models/mergemesh/{POOL}/refs").body["tags"]
    listed = [(tag["name"], tag["targetCommit"][:16]) for tag in tags]
    print(f"pinned {set_digest[:16]}, tags {listed}")
    return listed != [("paper", set_digest[:16])]


run_case(check_tags, __doc__)
