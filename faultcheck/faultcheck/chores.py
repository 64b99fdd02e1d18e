"""Checks the promises that need no load, by doing an operator's chores on a small cluster of real processes."""
import json
import operator
import os
import re
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections import Counter
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.parse import urlencode

from . import network
from .arrivals import arrival
from .shop import NODES, PATIENCE_S, PROJECT, Broken, Shop, eventually, expect, obligo

WATCH_S = 8


def resume(folder):
    """O11: `up` resumes with the same ports, token, rules and verdicts, though the folder now has a mistake."""
    def identity():
        return shop.token, [process["url"] for process in shop.processes.values()]

    with Shop(folder) as shop:
        shop.trade()
        before = identity()
    (shop.workload / "rules.obl").write_text("rule mistaken")
    with shop:
        expect(identity() == before, "the ports or the token have changed")
        shop.trade()


def health(folder):
    """O2: /healthz gives 503 while a process's group has no leader, and after its first 200 the process answers."""
    with Shop(folder) as shop:
        shop.trade()
        for name, others, path in (("a", ["b", "c"], "/v1/nodes/a/position"), ("log-0", ["log-1", "log-2"], "/v1/verdicts")):
            shop.kill(*others)
            eventually(lambda: shop.call(name, "/healthz").status == 503, f"{name}, left alone, says that it does not serve")
            shop.kill(name)
            shop.start(name)
            eventually(lambda: shop.call(name, "/healthz").status, f"{name} listens")
            for _ in range(30):
                expect(shop.call(name, "/healthz").status == 503, f"{name} started alone, and says that it serves")
                time.sleep(0.1)
            for other in others:
                shop.start(other)
            eventually(lambda: shop.call(name, "/healthz").status == 200, f"{name} serves again")
            answer = shop.call(name, path)
            expect(answer.status in (200, 307), f"{name} said that it serves, and then {answer}")
            shop.all_serve()
        shop.trade()


def roll(folder):
    """O6: each process in turn restarts with a new setting, and two of them on a new host."""
    with Shop(folder) as shop:
        plan = shop.plan()
        plan["settings"]["tuning"]["checkpoint_epochs"] = 50
        for process in plan["processes"]:
            name = process["name"]
            shop.kill(name)
            if name in ("b", "log-1"):
                process["host"] = "127.0.0.2"
                shop.processes[name]["url"] = f"http://127.0.0.2:{process['ports']['http']}"
            shop.replan(plan)
            obligo("certs", shop.file)
            shop.trade()
            shop.start(name)
            shop.all_serve()
        shop.trade()


def contents(folder):
    return {path: zlib.crc32(path.read_bytes()) for path in folder.rglob("*") if path.is_file()}


def foreign(folder):
    """O6: a data folder of another birth or format is refused, and left as it is."""
    with Shop(folder / "other") as other:
        other.trade()
    with Shop(folder) as shop:
        shop.trade()
        shop.kill("a")
        data = Path(shop.processes["a"]["data"])
        own = data.rename(folder / "own")
        for kind, source in (("birth", Path(other.processes["a"]["data"])), ("format", own)):
            shutil.copytree(source, data)
            if kind == "format":
                label = re.sub(r"journal\.\d+", "journal.99", "".join((data / "owner").read_text().splitlines(True)[:-1]))
                (data / "owner").write_text(f"{label}{crc32c(label.encode()):08x}\n")
            before = contents(data)
            status = shop.start("a").wait(PATIENCE_S)
            print(f"    another {kind}: {shop.log('a').read_text().splitlines()[-1]}")
            expect(status == 2 and contents(data) == before, f"with data of another {kind}, it ended with {status} or changed the data")
            shutil.rmtree(data)
        own.rename(data)
        shop.start("a")
        shop.all_serve()
        shop.trade()


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def is_let_in(port, pem):
    """In TLS 1.3 a client learns that its certificate is refused only when it reads. A member is greeted, or waited for."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if pem:
        context.load_cert_chain(pem)
    with socket.create_connection(("127.0.0.1", port), timeout=3) as plain:
        try:
            with context.wrap_socket(plain) as connection:
                return bool(connection.recv(1))
        except socket.timeout:
            return True
        except OSError:
            return False


def certificates(folder):
    """A5: the ports between processes want a certificate of this cluster, and plain HTTP stays on loopback."""
    other = Shop(folder / "other")
    obligo("place", other.workload, "--data", other.data, *(f"--machine=m{n},east,10.9.0.{n}" for n in (1, 2, 3)))
    with Shop(folder) as shop:
        plan = shop.plan()
        for process in plan["processes"]:
            for port in (process["ports"]["monitoring"], process["ports"]["copy"]):
                expect(not is_let_in(port, None), f"port {port} wants no certificate")
                expect(not is_let_in(port, other.data / "secrets/processes/c.pem"), f"port {port} takes another cluster's certificate")
        shop.trade()
        shop.kill("c")
        for port in ("monitoring", "copy"):
            expect(is_let_in(plan["processes"][0]["ports"][port], shop.data / "secrets/processes/c.pem"), "the check cannot tell who is let in")
    network.sh("ip address add 10.9.0.1/32 dev lo")
    plan["processes"][0]["host"] = "10.9.0.1"
    shop.replan(plan)
    status = shop.start("a").wait(PATIENCE_S)
    expect(status and "insecure" in shop.log("a").read_text().splitlines()[-1], "plain HTTP beyond loopback was not refused as such")


# These name a source, a sink or a site that the plain shop lacks, or have no body.
REFUSED_EXAMPLES = {"/v1/nodes/a/events": 404, "/v1/nodes/b/skip": 404, "/v1/nodes/b/topic": 404, "/v1/sinks/verdicts": 404,
                    "/v1/nodes/c/writers/web-1": 404, "/v1/sites/west/lost": 400, "/v1/deployment": 400}
SOURCES = {"sources": [{"from": "http", "at": "a", "time": "arrival"},
                       {"from": "kafka", "at": "b", "topic": "b", "properties": "kafka.properties", "time": "record", "lateness": "1s"},
                       {"from": "http", "at": "c", "time": "/ts", "writers": ["web-1"], "exact": True}],
           "sinks": [{"to": "kafka", "topic": "verdicts", "properties": "kafka.properties"}]}
SITES = {"a": "east", "log-0": "east", "b": "north", "log-1": "north", "c": "west", "log-2": "west"}


def call_as_described(shop: Shop, name: str, api: dict, path: str, body: object, operation: dict) -> int:
    """Gives the status of an answer that fits the description."""
    import jsonschema
    answer = shop.call(name, path, body)
    described = operation["responses"].get(str(answer.status)) or operation["responses"].get(f"{answer.status // 100}XX")
    expect(described, f"{path} at {name}: {answer}")
    described = api["components"]["responses"][described["$ref"].rpartition("/")[2]] if "$ref" in described else described
    expect(answer.content_type in described["content"], f"{path} at {name}: {answer}")
    if schema := described["content"][answer.content_type].get("schema"):
        validator = jsonschema.Draft202012Validator({**schema, "components": api["components"]})
        for text in answer.text.splitlines() if "ndjson" in answer.content_type else [answer.text]:
            misfits = [misfit.message for misfit in validator.iter_errors(json.loads(text))]
            expect(not misfits, f"{path} at {name}: {misfits}")
    return answer.status


def expect_success(shop: Shop, name: str, api: dict, route: str, body: object = None) -> None:
    path, example, operation = next(each for each in examples(api) if each[0].partition("?")[0] == route)
    eventually(lambda: shop.call(name, "/healthz").status, f"{name} listens")
    eventually(lambda: call_as_described(shop, name, api, path, body or example, operation) == 200, f"{path} succeeds at {name}")


def describe_what_was_refused(folder: Path, api: dict) -> None:
    """In a shop that has what they name. A topic's route is left out, since its body is binary."""
    shop = Shop(folder)
    with socket.create_server(("127.0.0.1", 0)) as silent_broker:
        (shop.workload / "sources.json").write_text(json.dumps(SOURCES))
        (shop.workload / "kafka.properties").write_text(f"bootstrap.servers=127.0.0.1:{silent_broker.getsockname()[1]}")
        with shop:
            for name, route in [("a", "/v1/nodes/a/events"), ("b", "/v1/nodes/b/skip"), ("c", "/v1/nodes/c/writers/web-1"),
                                ("log-0", "/v1/sinks/verdicts")]:
                expect_success(shop, name, api, route)
            plan = shop.plan()
            expect_success(shop, "a", api, "/v1/deployment", plan)
            shop.kill(*SITES)
            shop.replan({**plan, "processes": [{**process, "site": SITES[process["name"]]} for process in plan["processes"]]})
            for name in SITES:
                shop.start(name)
            shop.all_serve()
            shop.kill("c", "log-2")
            expect_success(shop, "log-0", api, "/v1/sites/west/lost")


def describe(folder):
    """O13: every route's example gets an answer that fits the description, and promtool accepts the metrics."""
    import yaml
    with Shop(folder) as shop:
        shop.trade()
        api = yaml.safe_load(shop.call("a", "/openapi.yaml").text)
        for name in shop.processes:
            for path, body, operation in examples(api):
                status, refusal = call_as_described(shop, name, api, path, body, operation), REFUSED_EXAMPLES.get(path.partition("?")[0])
                expect(status == refusal if refusal else str(status) in operation["responses"], f"{path} at {name}: status {status}")
            lint = subprocess.run(["promtool", "check", "metrics"], input=shop.call(name, "/metrics").text, capture_output=True, text=True)
            expect(not lint.returncode, f"the metrics of {name}: {lint.stderr}")
    describe_what_was_refused(folder / "with-sources", api)


def examples(api):
    for route, operations in api["paths"].items():
        for method, operation in operations.items():
            given = [parameter for parameter in operation.get("parameters", []) if "example" in parameter]
            path = route.format(**{parameter["name"]: parameter["example"] for parameter in given})
            query = urlencode({parameter["name"]: str(parameter["example"]).lower() for parameter in given if parameter["in"] == "query"})
            forms = operation.get("requestBody", {}).get("content", {}).values()
            yield f"{path}?{query}", next((form["example"] for form in forms if "example" in form), {} if method == "post" else None), operation


@contextmanager
def alerting(shop):
    """Runs `obligo alert`, and waits for its first alert."""
    called = threading.Event()

    class Alertmanager(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response_only(200)
            self.end_headers()
            called.set()

    with HTTPServer(("127.0.0.1", 0), Alertmanager) as manager:
        threading.Thread(target=manager.serve_forever, daemon=True).start()
        alert = subprocess.Popen([PROJECT / "obligo", "alert", "--data", shop.data, "--cursor-file", shop.data / "alerts.json",
                                  "--look-seconds", "1", "--alertmanager", f"http://127.0.0.1:{manager.server_port}"], stderr=subprocess.DEVNULL)
        try:
            eventually(called.is_set, "an alert is sent")
            yield
            expect(alert.poll() is None, "`obligo alert` has ended")
        finally:
            alert.terminate()
            alert.wait()
            manager.shutdown()


def watch(folder):
    """T6: while an idle cluster is watched, its monitors send no more, and no journal changes."""
    def messages():
        lines = [line for name in shop.processes for line in shop.call(name, "/metrics").text.splitlines()]
        return sum(float(line.split()[-1]) for line in lines if line.startswith("obligo_sent_messages_total") and "monitoring" in line)

    def journals():
        return [contents(Path(shop.processes[node]["data"])) for node in NODES]

    def spell(paths):
        before, files, end = messages(), journals(), time.monotonic() + WATCH_S
        while time.monotonic() < end:
            for name in shop.processes:
                for path in paths:
                    expect(shop.call(name, path).status == 200, f"{path} is not served at {name}")
            time.sleep(0.2)
        return messages() - before, journals() != files

    with Shop(folder) as shop:
        shop.trade()
        expect(messages(), "no metric counts the monitors' messages")
        time.sleep(WATCH_S)
        alone = spell([])
        with alerting(shop):
            watched = spell(["/metrics", "/v1/overview", "/v1/counts", "/v1/catalog", "/v1/verdicts?only=broken",
                             "/v1/explain?rule=answered&node=a&epoch=0&index=1", "/v1/instances?key=2"])
        untouched = journals()
        shop.trade()
        expect(all(map(operator.ne, journals(), untouched)), "the check cannot see a write to each journal")
        # A keep-alive may fall on either side of a spell's end.
        expect(watched[0] <= alone[0] + len(shop.processes) ** 2 and not watched[1], f"left alone {alone}, but watched {watched}")


def order(folder):
    """C9: every process lists a partition in one order, whether it is read alone or with the others."""
    def instances(verdicts):
        return [(v["rule"], v["epoch"], v.get("index")) for v in verdicts]

    with Shop(folder) as shop:
        for _ in range(20):
            shop.trade()
        eventually(lambda: len(shop.verdicts("rule=calm")) == shop.epoch, "every epoch is judged")
        for partition in range(len(shop.plan()["partitions"])):
            logged = instances(shop.verdicts(f"partition={partition}"))
            for name in shop.processes:
                expect(instances(shop.verdicts(f"partition={partition}", name)) == logged, f"{name} lists partition {partition} otherwise")
                expect([each for each in instances(shop.verdicts(at=name)) if each in logged] == logged, f"{name} reorders partition {partition}")


def retire(folder):
    """R12: once a closed node is out of its group, the group's rule is proved again."""
    with Shop(folder) as shop:
        shop.trade()
        shop.send("c", epoch=shop.epoch, end="gap", close=True)
        shop.trade(["a", "b"])
        shop.set_crew(["a", "b"])
        obligo("rules", "apply", shop.workload, "--data", shop.data)
        start = json.loads(shop.call("a", "/v1/rules").text)["versions"][-1]["start"]
        while shop.epoch < start + 4:
            shop.trade(["a", "b"])
        owed = [(epoch, "undecided" if 4 <= epoch < start else "met") for epoch in range(shop.epoch)]
        eventually(lambda: sorted((v["epoch"], v["verdict"]) for v in shop.verdicts("rule=calm")) == owed, f"verdicts {owed}")


def tidy(folder):
    """O14: `fmt` keeps every word, comment and verdict of the examples, after their layout is spoiled."""
    def words(text):
        return Counter(re.findall(r"\w+", text))

    for example in sorted(path.parent for path in PROJECT.glob("examples/*/trace")):
        rules = shutil.copytree(example, folder / example.name) / "rules.obl"
        lines = rules.read_text().splitlines()
        untidy = "".join(f"{line.strip()}   # remark{n}\n\n" for n, line in enumerate(lines))
        rules.write_text(untidy)
        obligo("fmt", rules.parent)
        obligo("fmt", "--check", rules.parent)
        expect(words(rules.read_text()) == words(untidy), f"{rules} has other words")
        before, after = (sorted(obligo("backtest", each).splitlines()) for each in (example, rules.parent))
        expect(before and before == after, f"{rules} has other verdicts")


def feed(folder):
    """O14 and V19: `feed` can be run again, and the cluster's verdicts are those of `backtest`."""
    def verdicts(lines):
        return sorted((v["rule"], v.get("node", ""), v["epoch"], v.get("index", 0), v["verdict"]) for v in lines)

    shop = Shop(folder)
    shutil.copytree(PROJECT / "examples/response", shop.workload, dirs_exist_ok=True)
    owed = verdicts(map(json.loads, obligo("backtest", shop.workload).splitlines()))
    expect({"met", "broken"} <= {each[-1] for each in owed}, f"the trace gives only {owed}")
    for _ in range(2):
        with shop:
            obligo("feed", shop.workload, "--data", shop.data)
            eventually(lambda: verdicts(shop.verdicts()) == owed, f"verdicts {owed}")


CHORES = {chore.__name__: chore for chore in (resume, health, roll, foreign, certificates, describe, watch, order, retire, tidy, feed, arrival)}


def main():
    names = sys.argv[1:] or CHORES
    if not set(names) <= set(CHORES):
        raise SystemExit("\n".join([__doc__, *(f"  {name:13}{chore.__doc__}" for name, chore in CHORES.items())]))
    subprocess.run([PROJECT / "obligo", "--help"], check=True, stdout=subprocess.DEVNULL)  # builds, while there is still a network
    network.isolate()
    network.sh("ip link set lo up")
    os.environ["OBLIGO_PROCESS_OPTS"] = "-Xmx256m -XX:TieredStopAtLevel=1"
    held = True
    for name in names:
        folder = Path(tempfile.mkdtemp(prefix=f"chore-{name}-"))
        try:
            CHORES[name](folder)
            print(f"{name}: held", flush=True)
            shutil.rmtree(folder)
        except (Broken, subprocess.TimeoutExpired) as broken:
            print(f"{name}: FAILED, see {folder}\n    {broken}", flush=True)
            held = False
    return held
