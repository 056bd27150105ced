"""`audit --since` and `--until` drop the offset of a time that has microseconds, and list other writes than requested.

Promise: audit.md: each filter selects as tabled. The same time without a fraction is refused with its cause.
Trigger: the times are those of Python's `datetime.now().astimezone().isoformat()` in a zone east of UTC, such as
2026-03-01T09:30:00.123456+02:00. `--since` is a minute before a push, and `--until` a minute before it too.
Expected: `--since` lists the push and `--until` does not, or the command refuses the offset.
With the bug: status 0 without a warning. `--since` omits the push, and `--until` lists it.
Control: the same instants with the offset +00:00.
"""

from datetime import datetime, timedelta, timezone

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        zone = timezone(timedelta(hours=0 if is_control else 2))
        text = (datetime.now(zone) - timedelta(minutes=1)).isoformat(timespec="microseconds")
        contribution_id = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1))["contribution_id"]
        assert contribution_id in json.dumps(run_successfully(cluster, [0], "audit", "sum")), "the audit lacks the push"
        violations = []
        for flag, is_expected in (("--since", True), ("--until", False)):
            result = run_command(cluster, [0], "audit", "sum", flag, text)
            is_listed = contribution_id in json.dumps(result.value)
            print(f"{flag} {text}: status {result.status}, the push is listed: {is_listed}")
            if result.status == 0 and is_listed != is_expected:
                violations.append(f"audit {flag} {text} {'lists' if is_listed else 'omits'} a push a minute later")
        return violations


run_script(run_test)
