"""Drives real Obligo processes under load and faults, records all that the clients see, and checks it against the promises."""
import argparse
import contextlib
import gc
import json
import random
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from . import kafka, network
from .assault import Assault, HostileDriver
from .attacks import ATTACKS, Target
from .backups import BACKUPS, Archivist
from .checks import check
from .cluster import Cluster
from .delay_checks import GRACE_S
from .deployment import Deployment, prepare
from .driver import Driver, Stuck
from .faults import CALM_S, ONLY_WITH, SCENARIOS, SPELL_S, Nemesis
from .fencing import FENCINGS, Deposer
from .figures import figures
from .growth import GROWTH, Grower
from .kafka import KAFKA_FAULTS, KafkaDriver, KafkaNemesis
from .lanes import LaneSetter
from .oracle import Oracle
from .record import Record, Recorder
from .restores import RESTORES, Restorer
from .rules import Business
from .sites import SITE_FAULTS, SiteNemesis
from .sources import SourceDriver, all_settings, present_epoch
from .starvation import STARVATIONS, Starver
from .suite import SUITES, run_suite
from .workload import EPOCH_S, topology

LOG_PROCESSES_A_SITE = 3
PLACEMENTS = 4
NEMESES = [(SCENARIOS, Nemesis), (ATTACKS, Assault), (RESTORES, Restorer), (SITE_FAULTS, SiteNemesis), (BACKUPS, Archivist), (GROWTH, Grower),
           (KAFKA_FAULTS, KafkaNemesis), (STARVATIONS, Starver), (FENCINGS, Deposer)]


def setting(text):
    name, _, value = text.partition("=")
    return name, value if value.isupper() else json.loads(value)


def parse_options():
    parser = argparse.ArgumentParser(prog="faultcheck/run", description=__doc__)
    option = parser.add_argument
    option("step", nargs="?", choices=["prepare", "drive", "check"], help="one step alone, for a cluster on separate machines")
    option("--scenario", choices=[*SCENARIOS, *RESTORES, *BACKUPS, *SITE_FAULTS, *GROWTH, *KAFKA_FAULTS, *STARVATIONS, *FENCINGS, *ATTACKS, "all", *SUITES], default="quick")
    option("--only", type=lambda names: names.split(","), metavar="A,B", help="for a suite: just the runs of these names, in this order")
    option("--jobs", type=int, default=4, help="for a suite: how many runs at a time. Each has its own share of the cores")
    option("--journal", choices=["replicated", "sites", "local"], help="default: replicated, unless the scenario needs local")
    option("--seed", type=int, default=random.randrange(10**6))
    option("--seconds", type=int, default=20, help="go on for at least this long")
    option("--calm", type=float, default=SPELL_S, metavar="SECONDS", help="leave the cluster alone for this long after each fault")
    option("--hurried", action="store_true", help=f"strike again after {CALM_S} s instead, while the last fault's work may still be under way")
    option("--halts", action="store_true", help="and stop the ledgers meanwhile, so that no later epoch can free a verdict")
    option("--timed", action="store_true", help="hold every verdict before the first fault to five epochs, which needs idle cores")
    option("--nodes", type=int, default=8)
    option("--rate", type=int, default=2000, help="events a second")
    option("--logins", type=int, default=0, metavar="RATE", help="add this many triggers a second that each ask a whole group")
    option("--orders", type=int, default=0, metavar="RATE", help="add this many orders a second: serial keys, any node, changing groups")
    option("--counts", action="store_true", help="with --orders: add rules that ask every node")
    option("--accounts", type=int, default=0, metavar="RATE", help="add this many accounts a second: states at a group, and ever new questions")
    option("--visits", type=int, default=0, metavar="RATE", help="with --accounts: add this many visits a second, all to the journal of r1")
    option("--loans", type=int, default=0, metavar="RATE", help="add this many loans a second, which stay open for a minute")
    option("--money", type=int, default=0, metavar="RATE", help="add this many sales a second, under rules of sums, order and sagas")
    option("--random-rules", type=int, default=0, metavar="RATE", help="add 66 rules that the seed draws, and this many events a second")
    option("--bursts", type=int, default=0, metavar="PAYMENTS", help="add this many at once, about every 5 s, at nodes marked busy")
    option("--sources", choices=["http", "keyed", "exact", "kafka"], help="post plain JSON records in place of batches. kafka: settlement nodes read topics. "
           "keyed: their records have no ids, and one writer of a region posts seldom. exact: writers number their posts, and state `until`")
    option("--mapped", action="store_true", help="with --sources: records hold several events, name no zone, and come packed. Some are bad, and leave gaps")
    option("--first-epoch", type=int, default=0)
    option("--days-old", type=int, default=0, help="the ledgers first seal so many days of empty epochs. The global rules are left out")
    option("--sites", type=int, default=1, help="each has a partition of the log")
    option("--latency", type=float, default=0, metavar="MS", help="each way, between the first site and every other")
    option("--apart", type=float, default=0, metavar="MS", help="instead: a round trip between any two sites")
    option("--out-of-phase", action="store_true", help="each ledger ends its epochs at a moment of its own, up to an epoch late")
    option("--retention", type=int, default=0, metavar="EPOCHS", help="shorten the journal's, so that a short run purges too")
    option("--change-rules", action="store_true", help="apply a new version of the rules every few seconds")
    option("--rivals", action="store_true", help="and have three operators race for each version")
    option("--lean", action="store_true", help="do with three subscribers and no probes, which allows a higher rate")
    option("--explain", action="store_true", help="keep asking for the stories of recent instances")
    option("--as-machines", action="store_true", help="start each process with `obligo machine`, not `obligo node`")
    option("--crowded", action="store_true", help="do without the optimising compiler, which takes most of a short run's processor time")
    option("--client", action="store_true", help="add `obligo verdicts --follow` to the subscribers")
    option("--lanes", type=lambda counts: counts.split(","), metavar="A,B", help="give each hub so many lanes, or go round several numbers")
    option("--tuning", type=setting, action="append", default=[], metavar="NAME=VALUE", help="a member of the deployment's tuning")
    option("--folder", type=Path, help="for the data, logs and record; default: a temporary one, kept only after a violation")
    option("--unjudged", action="store_true", help="only keep the record in --folder, for the step check, which needs no idle cores")
    option("--machine", action="append", default=[], metavar="NAME,SITE,HOST", help="for prepare")
    option("--obligo", type=Path, default=Path(__file__).resolve().parents[2] / "obligo", help="the program to check")
    option("--released", type=Path, metavar="OBLIGO", help="an earlier release, which makes the cluster and runs it until the scenario `upgrade`")
    options = parser.parse_args()
    if (options.step or options.unjudged) and not options.folder:
        parser.error(f"{options.step or '--unjudged'} needs --folder")
    if options.journal and ONLY_WITH.get(options.scenario, options.journal) != options.journal:
        parser.error(f"{options.scenario} needs --journal {ONLY_WITH[options.scenario]}")
    runs = (options.only or SUITES[options.scenario]) if options.scenario in SUITES else [options.scenario]
    if not any(run == "all" or run.startswith("upgrade") for run in runs):
        options.released = None  # Otherwise that release would be checked, and not this program.
    elif not options.released:
        parser.error("the scenario upgrade needs --released, or it would upgrade nothing")
    if options.calm <= GRACE_S:
        parser.error(f"--calm must be over {GRACE_S} s, or no verdict could be late in it")
    options.calm = CALM_S if options.hurried else options.calm
    if (options.counts and not options.orders) or (options.visits and not options.accounts):
        parser.error("--counts needs --orders, and --visits needs --accounts")
    options.lean |= options.scenario in BACKUPS  # After a restore, a probe that contradicts an undone batch would rightly be saved.
    if options.scenario in (*RESTORES, *BACKUPS) and (options.change_rules or options.rivals or options.orders or options.client or options.explain):
        parser.error(f"{options.scenario} undoes verdicts and versions, so it goes with no changes of rules, --orders, --client or --explain")
    if options.scenario in SITE_FAULTS and (options.sites < 3 or not options.apart or options.change_rules or options.rivals or options.orders):
        parser.error(f"{options.scenario} needs --sites 3 or more and --apart. It changes the rules itself, so it goes with no others, or --orders")
    if options.scenario == "site-lost" and not (options.retention and options.lean):
        parser.error("site-lost needs a --retention, to see journals trimmed, and --lean")
    if options.scenario == "amend-sources" and options.change_rules:
        parser.error("amend-sources changes the rules itself")
    options.sources = options.sources or ("http" if options.scenario == "amend-sources" else None)
    options.sources = "kafka" if options.scenario in KAFKA_FAULTS else options.sources
    if options.sources and (options.scenario not in (*SCENARIOS, *KAFKA_FAULTS) or options.scenario in ("closing", "overload") or options.step
                            or options.orders or options.halts or options.explain):
        parser.error("--sources goes only with faults of processes, links and replicated disks, and not with --orders, --halts or --explain")
    if options.mapped and not options.sources:
        parser.error("--mapped needs --sources")
    if options.days_old and (options.sources or options.scenario in (*ATTACKS, *GROWTH) or ONLY_WITH.get(options.scenario) == "local"):
        parser.error("--days-old goes with no sources, attacks, added nodes or lost local journals")
    age = round(options.days_old * 24 * 3600 / EPOCH_S)
    options.first_epoch = present_epoch() if options.sources else options.first_epoch + age
    options.change_rules |= options.scenario == "amend" or options.rivals
    options.client |= options.scenario == "cut-source"
    if options.scenario in ATTACKS:
        options.nodes, options.rate = Target.NODES, Target.RATE
        options.first_epoch = options.first_epoch or ATTACKS[options.scenario].first_epoch
        options.business = Target(topology(options.nodes)["groups"], first_epoch=options.first_epoch, attack=options.scenario)
    else:
        options.business = Business(topology(options.nodes)["groups"], options.logins, options.orders, options.bursts, options.first_epoch,
                                    options.counts, options.accounts, options.visits, options.random_rules, options.seed, options.loans,
                                    options.money, kinds_of_source(options), options.scenario in GROWTH, age, options.mapped)
    return options


def kinds_of_source(options):
    """One region takes posts from any writer, and so seals by the clock, unless all writers are exact."""
    groups = topology(options.nodes)["groups"]
    if options.sources == "exact":
        return dict.fromkeys([*groups["regions"], *groups["settlement"]], "exact")
    of_a_topic = "cut" if options.scenario == "kafka-cut" else "kafka"
    of_settlement = {"kafka": of_a_topic, "keyed": "keyed"}.get(options.sources, "named")
    kinds = {**dict.fromkeys(groups["regions"], "named"), **dict.fromkeys(groups["settlement"], of_settlement)}
    return {**kinds, groups["regions"][0]: "seldom" if options.sources == "keyed" else "any"} if options.sources else {}


def source_files(business):
    settings = {"sources": all_settings(business)}
    if not business.topics:
        return {"sources.json": json.dumps(settings)} if business.sources else {}
    sink = {"to": "kafka", "topic": kafka.SINK, "properties": "kafka.properties"}
    return {"sources.json": json.dumps({**settings, "sinks": [sink]}), "kafka.properties": kafka.PROPERTIES}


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
    driver = Driver(deployment, Recorder(options.folder / "record"), options.seed, options.rate, options.change_rules, options.explain,
                    options.rivals, options.lean)
    try:
        driver.start(options.obligo if options.client else None, options.out_of_phase)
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


def place_apart(options, folder, journal, hosts, tuning=()):
    """Cuts are made between hosts, so no two processes may share one. Only `obligo place` knows how many there will be."""
    sites = [network.FIRST_SITE, *(f"site{n}" for n in range(1, options.sites))]
    machines, wanted = [], [sites[n % len(sites)] for n in range(options.nodes + LOG_PROCESSES_A_SITE * len(sites))]
    for _ in range(PLACEMENTS):
        machines += [f"m{n},{site},{hosts.add_host(site)}" for n, site in enumerate(wanted, len(machines))]
        prepare(vars(options).get("released") or options.obligo, folder, options.business, journal, machines, options.retention, tuning,
                source_files(options.business))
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
    print(shlex.join(["faultcheck/run", *sys.argv[1:], *([] if "--seed" in sys.argv else ["--seed", str(options.seed)])]), flush=True)
    hosts = network.Network(options.latency, options.apart)
    deployment, recorder = place_apart(options, folder, journal, hosts, options.tuning), Recorder(folder / "record")
    if options.timed:
        recorder.write("timed")
    cluster = Cluster(options.obligo, deployment, hosts, recorder, options.as_machines, options.crowded, options.released)
    driver_type = HostileDriver if options.scenario in ATTACKS else {None: Driver, "kafka": KafkaDriver}.get(options.sources, SourceDriver)
    nemesis_type = next(nemesis for scenarios, nemesis in NEMESES if options.scenario in scenarios)
    driver = driver_type(deployment, recorder, options.seed, options.rate, options.change_rules, options.explain, options.rivals, options.lean)
    if options.lanes:
        driver.amenders.append(LaneSetter(options.lanes, deployment, recorder, options.seed))
    try:
        cluster.start(*deployment.processes)
        driver.start(options.obligo if options.client else None, options.out_of_phase)
        nemesis_type(cluster, driver, options.seed, options.seconds, options.calm, options.halts).run(options.scenario)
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
    for scenario in [*SCENARIOS, *RESTORES, *BACKUPS, *STARVATIONS, *FENCINGS, *ATTACKS]:
        if options.journal in (None, ONLY_WITH.get(scenario, options.journal)):
            folder = ["--folder", options.folder / scenario] if options.folder else []
            if subprocess.run([sys.executable, *sys.argv, "--scenario", scenario, "--seed", str(options.seed), *folder]).returncode:
                failed.append(scenario)
    print(f"FAILED: {' '.join(failed)}" if failed else "every promise held in every scenario")
    return not failed


def main():
    options = parse_options()
    if options.step == "prepare":
        prepare(options.obligo, options.folder, options.business, options.journal or "replicated", options.machine, options.retention, options.tuning)
        return True
    if options.step == "drive":
        drive(options)
        return True
    if options.step == "check":
        return report(options.folder)
    if options.scenario == "all":
        return run_all(options)
    subprocess.run([options.obligo, "--help"], check=True, stdout=subprocess.DEVNULL)  # builds, while there is still a network
    if options.scenario in SUITES:
        return run_suite(options)
    if options.sources == "kafka":
        kafka.fetch_jars()
    network.isolate()
    folder = (options.folder or Path(tempfile.mkdtemp(prefix="faultcheck-"))).resolve()
    run_here(options, folder)
    held = options.unjudged or report(folder)
    if held and not options.folder:
        shutil.rmtree(folder)
    return held
