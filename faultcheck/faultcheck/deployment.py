"""A run's folder: the workload, what `obligo place` made of it, and a token for each role."""
import json
import ssl
import subprocess

from .rules import rules_text
from .workload import topology


def prepare(obligo, folder, nodes, journal, machines, retention, logins, pooling):
    workload, cluster = folder / "workload", folder / "cluster"
    workload.mkdir(parents=True)
    shape = topology(nodes)
    (workload / "topology.json").write_text(json.dumps(shape))
    (workload / "rules.obl").write_text(rules_text(1, logins))
    (folder / "logins.json").write_text(json.dumps(logins))

    def run(*arguments):
        done = subprocess.run([obligo, *arguments], capture_output=True, text=True)
        if done.returncode:
            raise SystemExit(done.stderr)
        return done.stdout.strip()

    run("place", workload, "--data", cluster, "--journal", journal, *(f"--machine={m}" for m in machines))
    plan = json.loads((cluster / "deployment.json").read_text())
    if pooling:
        plan["settings"]["tuning"]["pooling"] = pooling
    if retention:
        plan["settings"]["journal_retention_epochs"] = retention
        plan["settings"]["tuning"]["checkpoint_epochs"] = max(1, retention // 2)
    (cluster / "deployment.json").write_text(json.dumps(plan, indent=1))
    roles = ["reader", "operator", *(f"ledger:{node}" for node in shape["nodes"])]
    tokens = {role: run("token", cluster / "deployment.json", role) for role in roles}
    (folder / "tokens.json").write_text(json.dumps(tokens))


class Deployment:
    def __init__(self, folder):
        self.folder, self.file = folder, folder / "cluster" / "deployment.json"
        self.groups = json.loads((folder / "workload" / "topology.json").read_text())["groups"]
        self.tokens = json.loads((folder / "tokens.json").read_text())
        self.logins = json.loads((folder / "logins.json").read_text())
        self.tls = ssl.create_default_context(cafile=folder / "cluster" / "secrets" / "ca.crt")
        self.reload()

    def reload(self):
        plan = json.loads(self.file.read_text())
        self.journal, self.retention = plan["settings"]["journal"], plan["settings"]["journal_retention_epochs"]
        self.processes = {process["name"]: process for process in plan["processes"]}
        self.seats = {node["name"]: node["seats"] for node in plan["nodes"]}
        self.partition_of = {node["name"]: node["partition"] for node in plan["nodes"]}
        self.partitions = [partition["seats"] for partition in plan["partitions"]]

    def address(self, name):
        return self.processes[name]["host"], self.processes[name]["ports"]["http"]

    def data(self, name):
        return self.file.parent / self.processes[name]["data"]
