"""An admin's `deactivate --team` succeeds without its restriction if the team's own equal command is saved first.

Promise: 43, only an admin makes live what an admin deactivated; governance.md, "After an admin's `deactivate`, the team
cannot activate its staged or replaced contributions either."
Trigger: an admin and the team alpha both run `deactivate --team alpha`. The team's write is saved after the admin's
command has read its plan, and before that command's write arrives.
Expected: the admin's command fails, or the team's later activation gives `forbidden`.
With the bug: the command exits with 0 and lists the contribution as deactivated. The team then makes it live again.
Control: the team deactivates the contribution by its id at the same moment.
"""

from client_support import TcpProxy
from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        token, team_results = cluster.create_token("alpha", "write"), []
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet", token=token)["contribution_id"]

        def delay_write(data):
            if data.startswith(b"POST") and not team_results:
                target = [contribution_id] if is_control else ["--team", "alpha"]
                team_results.append(
                    cluster.run_checked([0], "deactivate", "sum", *target, "--wait", "fleet", token=token)
                )

        environment = os.environ | {
            "MERGEMESH_URL": TcpProxy(0, on_request=delay_write).url,
            "MERGEMESH_TOKEN": cluster.token,
        }
        command = [BINARY, "--json", "deactivate", "sum", "--team", "alpha", "--wait", "fleet"]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        assert team_results, f"the admin's command sent no write: {result}"
        if result.returncode:
            return []
        assert json.loads(result.stdout)["contribution_ids"] == [contribution_id], result.stdout
        code, _ = cluster.run_command([0], "activate", "sum", contribution_id, "--wait", token=token)
        return (
            []
            if code == "forbidden"
            else [f"the team's activation gives {code or 'success'}, and the model has {cluster.get_markers(0)}"]
        )


run_case(__doc__, find_faults)
