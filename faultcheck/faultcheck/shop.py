"""A small cluster on loopback, which `obligo up` starts as it would for an operator."""
import http.client
import json
import os
import signal
import subprocess
import time
from collections import namedtuple
from pathlib import Path
from urllib.parse import urlsplit

from .web import FAILURES, NO_ANSWER, bearer

PROJECT = Path(__file__).resolve().parents[2]
PATIENCE_S = 60
NODES = ["a", "b", "c"]
# The examples in the description of the API use these names.
RULES = """
event ask(id: int)
event reply(id: int)
rule answered on q: ask at a expect eventually[0,2] reply(id == q.id) at b
rule calm on epoch expect not ask(id < 0) at crew
"""
Answer = namedtuple("Answer", "status text content_type")


class Broken(Exception):
    pass


def expect(holds, otherwise):
    if not holds:
        raise Broken(otherwise)


def eventually(condition, what):
    end = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        expect(time.monotonic() < end, f"not within {PATIENCE_S} s: {what}")
        time.sleep(0.05)
    return result


def obligo(*arguments, status=0):
    done = subprocess.run([PROJECT / "obligo", *arguments], capture_output=True, text=True, timeout=PATIENCE_S)
    expect(done.returncode == status, f"obligo {arguments[0]} ended with {done.returncode}: {done.stderr}")
    return done.stdout


class Shop:
    def __init__(self, folder):
        self.workload, self.data, self.epoch = folder / "shop", folder / "shop-data", 0
        self.file = self.data / "deployment.json"
        self.workload.mkdir(parents=True)
        (self.workload / "rules.obl").write_text(RULES)
        self.set_crew(NODES)

    def set_crew(self, crew):
        (self.workload / "topology.json").write_text(json.dumps({"nodes": NODES, "groups": {"crew": crew}}))

    def __enter__(self):
        self._up = subprocess.Popen([PROJECT / "obligo", "up", self.workload, "--data", self.data],
                                    stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self._restarted = []
        eventually(lambda: (self.data / "processes.json").exists() and (self.data / "token").exists(), "the cluster is up")
        self.processes = {process["name"]: process for process in json.loads((self.data / "processes.json").read_text())}
        self.token = (self.data / "token").read_text().strip()
        return self

    def __exit__(self, *_):
        for process in (*self._restarted, self._up):
            process.terminate()
            process.wait()

    def kill(self, *names):
        for name in names:
            os.kill(self.processes[name]["pid"], signal.SIGKILL)
            eventually(lambda: self.call(name, "/healthz").status == NO_ANSWER, f"{name} has ended")

    def start(self, name):
        with open(self.log(name), "a") as log:
            self._restarted.append(subprocess.Popen(self.processes[name]["command"], stdout=log, stderr=log))
        self.processes[name]["pid"] = self._restarted[-1].pid
        return self._restarted[-1]

    def log(self, name):
        return self.data / "logs" / f"{name}.log"

    def plan(self):
        return json.loads(self.file.read_text())

    def replan(self, plan):
        draft = self.file.with_suffix(".draft")
        draft.write_text(json.dumps(plan))
        draft.replace(self.file)

    def call(self, name, path, body=None):
        connection = http.client.HTTPConnection(urlsplit(self.processes[name]["url"]).netloc, timeout=15)
        try:
            connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), bearer(self.token))
            response = connection.getresponse()
            return Answer(response.status, response.read().decode(), response.getheader("Content-Type", "").partition(";")[0])
        except FAILURES as failure:
            return Answer(NO_ANSWER, repr(failure), None)
        finally:
            connection.close()

    def send(self, node, **batch):
        eventually(lambda: any(self.call(seat, "/v1/batches", {"node": node, **batch}).status == 200 for seat in NODES), f"{node} saves {batch}")

    def verdicts(self, query="", at=None):
        answer = self.call(at or self._one_alive(), f"/v1/verdicts?{query}")
        return [json.loads(line) for line in answer.text.splitlines()] if answer.status == 200 else []

    def _one_alive(self):
        return next(name for name in self.processes if self.call(name, "/healthz").status)

    def trade(self, nodes=NODES):
        """Four epochs, in which one of two questions is answered. Waits for both verdicts."""
        first, self.epoch = self.epoch, self.epoch + 4
        events = {"a": [{"type": "ask", "id": first + 1}, {"type": "ask", "id": first + 2}], "b": [{"type": "reply", "id": first + 1}]}
        for node in nodes:
            self.send(node, epoch=first, through=self.epoch - 1, events=events.get(node, []))
        owed = [(epoch, *verdict) for epoch in range(0, self.epoch, 4) for verdict in enumerate(("met", "broken"))]
        eventually(lambda: sorted((v["epoch"], v["index"], v["verdict"]) for v in self.verdicts("rule=answered")) == owed, f"verdicts {owed}")

    def all_serve(self):
        def serve():
            answer = self.call("log-0", "/v1/status")
            return answer.status == 200 and all(
                process["up"] and {phase.lower() for phase in process["replicas"].values()} <= {"leading", "following"}
                for process in json.loads(answer.text)["processes"])

        eventually(serve, "every replica leads or follows")
