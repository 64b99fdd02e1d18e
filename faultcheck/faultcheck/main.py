"""Drives real Obligo processes under load and faults, records all that the clients see, and checks it against the promises."""
import argparse
import contextlib
import gc
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from . import network
from .assault import Assault, HostileDriver
from .attacks import ATTACKS, Target
from .checks import check
from .cluster import Cluster
from .deployment import Deployment, prepare
from .driver import Driver, Stuck
from .faults import ONLY_WITH, SCENARIOS, Nemesis
from .figures import figures
from .oracle import Oracle
from .record import Record, Recorder
from .rules import Business
from .suite import run_suite
from .workload import topology

LOG_PROCESSES_A_SITE = 3
PLACEMENTS = 4


def parse_options():
    parser = argparse.ArgumentParser(prog="faultcheck/run", description=__doc__)
    option = parser.add_argument
    option("step", nargs="?", choices=["prepare", "drive", "check"], help="one step alone, for a cluster on separate machines")
    option("--scenario", choices=[*SCENARIOS, *ATTACKS, "all", "suite", "hostile"], default="quick")
    option("--only", type=lambda names: names.split(","), metavar="A,B", help="for suite and hostile: run just these")
    option("--jobs", type=int, default=4, help="for suite and hostile: how many runs at a time")
    option("--journal", choices=["replicated", "local"], help="default: replicated, unless the scenario needs local")
    option("--seed", type=int, default=random.randrange(10**6))
    option("--seconds", type=int, default=20, help="go on for at least this long")
    option("--nodes", type=int, default=8)
    option("--rate", type=int, default=2000, help="events a second")
    option("--logins", type=int, default=0, metavar="RATE", help="add this many triggers a second that each ask a whole group")
    option("--orders", type=int, default=0, metavar="RATE", help="add this many orders a second: serial keys, any node, changing groups")
    option("--bursts", type=int, default=0, metavar="PAYMENTS", help="add this many at once, about every 5 s, at nodes marked busy")
    option("--first-epoch", type=int, default=0)
    option("--sites", type=int, default=1, help="each has a partition of the log")
    option("--retention", type=int, default=0, metavar="EPOCHS", help="shorten the journal's, so that a short run purges too")
    option("--change-rules", action="store_true", help="apply a new version of the rules every few seconds")
    option("--explain", action="store_true", help="keep asking for the stories of recent instances")
    option("--as-machines", action="store_true", help="start each process with `obligo machine`, not `obligo node`")
    option("--crowded", action="store_true", help="do without the optimising compiler, which takes most of a short run's processor time")
    option("--client", action="store_true", help="add `obligo verdicts --follow` to the subscribers")
    option("--rendezvous", help="the tuning of that name: whether a hub is asked in place of a group")
    option("--router-threads", type=int, default=0, help="the tuning of that name: how many routers each hub runs side by side")
    option("--folder", type=Path, help="for the data, logs and record; default: a temporary one, kept only after a violation")
    option("--machine", action="append", default=[], metavar="NAME,SITE,HOST", help="for prepare")
    option("--obligo", type=Path, default=Path(__file__).resolve().parents[2] / "obligo", help="the program to check")
    options = parser.parse_args()
    if options.step and not options.folder:
        parser.error(f"{options.step} needs --folder")
    if options.journal and ONLY_WITH.get(options.scenario, options.journal) != options.journal:
        parser.error(f"{options.scenario} needs --journal {ONLY_WITH[options.scenario]}")
    options.change_rules |= options.scenario == "amend"
    if options.scenario in ATTACKS:
        options.nodes, options.rate = Target.NODES, Target.RATE
        options.first_epoch = options.first_epoch or ATTACKS[options.scenario].first_epoch
        options.business = Target(topology(options.nodes)["groups"], first_epoch=options.first_epoch, attack=options.scenario)
    else:
        options.business = Business(topology(options.nodes)["groups"], options.logins, options.orders, options.bursts, options.first_epoch)
    return options


def report(folder):
    """Checks a record, and says whether every promise held."""
    gc.disable()  # it would keep scanning millions of instances, none of them garbage
    deployment, record = Deployment(folder), Record(folder / "record")
    oracle = Oracle(deployment.business, record)
    owed = oracle.judge()
    violations, first_heard = check(deployment, record, owed)
    print(f"{oracle.events} events, {len(owed)} instances, heard {dict(Counter(r.verdict for r in first_heard.values()))}")
    if first_heard:
        print("\n".join(figures(deployment, record, owed, first_heard)))
    for name, details in violations.by_check.items():
        print(f"VIOLATED {name}, {len(details)} times", *(f"    {detail[:700]}" for detail in details[:4]), sep="\n")
    (folder / "violations.json").write_text(json.dumps(violations.by_check, indent=1))
    print(f"FAILED: see {folder}" if violations.by_check else "every promise held", flush=True)
    return not violations.by_check


def drive(options):
    """Loads a cluster that runs elsewhere, and into which someone else injects the faults."""
    deployment = Deployment(options.folder)
    driver = Driver(deployment, Recorder(options.folder / "record"), options.seed, options.rate, options.change_rules, options.explain)
    try:
        driver.start(options.obligo if options.client else None)
        driver.say("the load has begun; to end it early, create the file 'stop' in the folder")
        end = time.monotonic() + options.seconds
        while time.monotonic() < end and not (options.folder / "stop").exists():
            time.sleep(0.5)
            with contextlib.suppress(OSError, ValueError):  # someone may be writing it
                deployment.reload()
        driver.finish()
        driver.read_log("afresh", deployment.log_processes)
    except Stuck as stuck:
        driver.say(stuck)
    driver.halt()


def place_apart(options, folder, journal, hosts):
    """Cuts are made between hosts, so no two processes may share one. Only `obligo place` knows how many there will be."""
    sites = ["main", *(f"site{n}" for n in range(1, options.sites))]
    machines, wanted = [], [sites[n % len(sites)] for n in range(options.nodes + LOG_PROCESSES_A_SITE * len(sites))]
    for _ in range(PLACEMENTS):
        machines += [f"m{n},{site},{hosts.add_host()}" for n, site in enumerate(wanted, len(machines))]
        prepare(options.obligo, folder, options.business, journal, machines, options.retention, options.rendezvous,
                options.router_threads)
        deployment = Deployment(folder)
        crowds = Counter((process["host"], process["site"]) for process in deployment.processes.values())
        wanted = [site for (_, site), count in crowds.items() for _ in range(count - 1)]
        if not wanted:
            return deployment
        shutil.rmtree(folder / "workload")
        shutil.rmtree(folder / "cluster")
    raise SystemExit(f"processes still share a host among {len(machines)} machines")


def run_here(options, folder):
    journal = options.journal or ONLY_WITH.get(options.scenario, "replicated")
    print(f"faultcheck/run --scenario {options.scenario} --journal {journal} --seed {options.seed} --seconds {options.seconds}"
          f" --nodes {options.nodes} --rate {options.rate} --logins {options.logins} --retention {options.retention}"
          f" --orders {options.orders} --bursts {options.bursts} --sites {options.sites} --first-epoch {options.first_epoch}"
          f"{' --change-rules' * options.change_rules}{' --explain' * options.explain}"
          f"{' --as-machines' * options.as_machines}{' --client' * options.client}{' --crowded' * options.crowded}"
          f"{f' --router-threads {options.router_threads}' if options.router_threads else ''}"
          f"{f' --rendezvous {options.rendezvous}' if options.rendezvous else ''}", flush=True)
    hosts = network.Network()
    deployment, recorder = place_apart(options, folder, journal, hosts), Recorder(folder / "record")
    cluster = Cluster(options.obligo, deployment, hosts, recorder, options.as_machines, options.crowded)
    driver_type, nemesis_type = (HostileDriver, Assault) if options.scenario in ATTACKS else (Driver, Nemesis)
    driver = driver_type(deployment, recorder, options.seed, options.rate, options.change_rules, options.explain)
    try:
        cluster.start(*deployment.processes)
        driver.start(options.obligo if options.client else None)
        nemesis_type(cluster, driver, options.seed, options.seconds).run(options.scenario)
        driver.finish()
        # The log must outlive a crash, and list every instance with no node's help.
        cluster.stop()
        cluster.start(*deployment.log_processes)
        driver.read_log("afresh", deployment.log_processes)
    except Stuck as stuck:
        driver.say(stuck)
    finally:
        driver.halt()
        cluster.stop()
        cluster.unmount()


def run_all(options):
    failed = []
    for scenario in [*SCENARIOS, *ATTACKS]:
        if options.journal in (None, ONLY_WITH.get(scenario, options.journal)):
            folder = ["--folder", options.folder / scenario] if options.folder else []
            if subprocess.run([sys.executable, *sys.argv, "--scenario", scenario, "--seed", str(options.seed), *folder]).returncode:
                failed.append(scenario)
    print(f"FAILED: {' '.join(failed)}" if failed else "every promise held in every scenario")
    return not failed


def main():
    options = parse_options()
    if options.step == "prepare":
        prepare(options.obligo, options.folder, options.business, options.journal or "replicated", options.machine, options.retention,
                options.rendezvous, options.router_threads)
        return True
    if options.step == "drive":
        drive(options)
        return True
    if options.step == "check":
        return report(options.folder)
    if options.scenario == "all":
        return run_all(options)
    subprocess.run([options.obligo, "--help"], check=True, stdout=subprocess.DEVNULL)  # builds, while there is still a network
    if options.scenario in ("suite", "hostile"):
        return run_suite(options)
    network.isolate()
    folder = (options.folder or Path(tempfile.mkdtemp(prefix="faultcheck-"))).resolve()
    run_here(options, folder)
    held = report(folder)
    if held and not options.folder:
        shutil.rmtree(folder)
    return held
