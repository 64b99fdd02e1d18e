"""A run's folder: the workload, what `obligo place` made of it, and a token for each role."""
import json
import ssl
import subprocess
from dataclasses import asdict

from .attacks import Target
from .rules import Business


def prepare(obligo, folder, business, journal, machines, retention, tuning, files=None):
    workload, cluster = folder / "workload", folder / "cluster"
    workload.mkdir(parents=True)
    (workload / "topology.json").write_text(json.dumps(business.topology(1)))
    (workload / "rules.obl").write_text(business.text(1))
    for name, text in (files or {}).items():
        (workload / name).write_text(text)
    (folder / "business.json").write_text(json.dumps(asdict(business)))

    def run(*arguments):
        done = subprocess.run([obligo, *arguments], capture_output=True, text=True)
        if done.returncode:
            raise SystemExit(done.stderr)
        return done.stdout.strip()

    run("place", workload, "--data", cluster, "--journal", journal, *(f"--machine={m}" for m in machines),
        *(f"--busy={node}" for node in business.busy), *(f"--limit={name}={n}" for name, n in business.limits().items()),
        *([f"--limit=max_lead_epochs={2 * business.age}"] if business.age else []),
        f"--first-epoch={business.first_epoch - business.age}", "--allow-two-sites",
        *(["--no-past"] if business.first_epoch > business.age else []))
    plan = json.loads((cluster / "deployment.json").read_text())
    if retention:
        plan["settings"]["journal_retention_epochs"] = retention
        plan["settings"]["tuning"]["checkpoint_epochs"] = max(1, retention // 2)
    plan["settings"]["tuning"].update(tuning)
    (cluster / "deployment.json").write_text(json.dumps(plan, indent=1))
    roles = ["reader", "operator", *(f"ledger:{node}" for node in business.nodes)]
    tokens = {role: run("token", cluster / "deployment.json", role) for role in roles}
    (folder / "tokens.json").write_text(json.dumps(tokens))


class Deployment:
    def __init__(self, folder, file="deployment.json"):
        self.folder, self.file = folder, folder / "cluster" / file
        fields = json.loads((folder / "business.json").read_text())
        self.business = (Target if "attack" in fields else Business)(**fields)
        self.groups = self.business.groups
        self.tokens = json.loads((folder / "tokens.json").read_text())
        self.trust_again()

    def trust_again(self):
        """A restored cluster has a new authority, and perhaps new addresses."""
        self.tls = ssl.create_default_context(cafile=self.folder / "cluster" / "secrets" / "ca.crt")
        self.reload()

    def reload(self):
        plan = json.loads(self.file.read_text())
        self.journal, self.retention = plan["settings"]["journal"], plan["settings"]["journal_retention_epochs"]
        self.digest_secret = plan["digest_secret"]
        self.processes = {process["name"]: process for process in plan["processes"]}
        nodes = plan["nodes"] + plan.get("added_nodes", [])
        self.seats = {node["name"]: node["seats"] for node in nodes}
        self.partition_of = {node["name"]: node["partition"] for node in nodes}
        self.partitions = [partition["seats"] for partition in plan["partitions"]]
        self.log_processes = sorted({seat for seats in self.partitions for seat in seats})

    def address(self, name):
        return self.processes[name]["host"], self.processes[name]["ports"]["http"]

    def data(self, name):
        return self.file.parent / self.processes[name]["data"]
