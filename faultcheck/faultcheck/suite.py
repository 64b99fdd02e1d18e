"""Every attack and every scenario of faults, several at a time, each under a load that suits it."""
import os
import queue
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .attacks import ATTACKS

# Rules at groups, states, gaps and long windows are in every load. These add changes of rules and groups, and more of the rest.
CHANGING = "--nodes 5 --rate 1000 --orders 200 --logins 500 --change-rules"
FAULTS = {  # the longest first
    "partition": CHANGING,
    "relapse": CHANGING,
    "amnesia": CHANGING,
    "full": "--nodes 5 --rate 1000 --change-rules",
    "datagrams": CHANGING,
    "disk": f"{CHANGING} --retention 100",
    "amend": f"{CHANGING} --sites 2 --nodes 6",
    "crash": f"{CHANGING} --explain --client",
    "hubs": f"{CHANGING} --sites 2 --nodes 6",
    "machine": "--nodes 6 --sites 2 --rate 1000 --lean --seconds 60",
    "depose": CHANGING,
    "pause": f"{CHANGING} --explain",
    "flap": f"{CHANGING} --first-epoch 17990000000",
    "starve": "--rate 4000 --logins 1000 --lean",
    "roll": CHANGING,
    "storm": "--orders 400 --logins 3000 --change-rules --seconds 60",
    "closing": CHANGING,
    "absence": f"{CHANGING} --seconds 40",
    "replace": CHANGING,
    "takeover": CHANGING,
    "overload": "--nodes 5 --rate 1000",
    "loss": CHANGING,
    "loss-gap": "--nodes 5 --rate 1000",
    "loss-blackout": "--nodes 5 --rate 1000",
    "revoke": "--nodes 5 --rate 1000",
    "quick": "--nodes 5 --bursts 8000 --change-rules",
}

LIGHT = "--nodes 5 --rate 300 --orders 300 --counts"
RANDOM = "--random-rules 600 --nodes 5 --rate 40 --lean --calm 7"
ACCOUNTS = "--accounts 100 --nodes 5 --rate 200 --lean"
RESTORED = "--nodes 5 --rate 400 --logins 300"
# The requests and faults behind bugs which the runs above missed.
REGRESSIONS = {
    "log-outage": f"--scenario log-outage {ACCOUNTS} --logins 500",
    "return": "--scenario return --nodes 5 --rate 400",
    "replace-running": "--scenario replace-running --nodes 5 --rate 200",
    "log-outage-local": f"--scenario log-outage {ACCOUNTS} --logins 500 --journal local",
    "restore-partition": f"--scenario restore-partition {RESTORED}",
    "busy-restart": f"--scenario busy-restart {ACCOUNTS} --visits 6000",
    "far-sites": f"--scenario calm {ACCOUNTS} --nodes 6 --sites 2 --latency 25 --out-of-phase --seconds 90",
    "change-after-burst": "--scenario change-after-burst",
    "restore-log": f"--scenario restore-log {RESTORED} --accounts 50 --tuning checkpoint_epochs=40",
    "restore-log-rules": f"--scenario restore-log-rules {RESTORED} --tuning checkpoint_epochs=6000",
    "restore-log-closed": f"--scenario restore-log-closed {RESTORED} --tuning checkpoint_epochs=6000",
    "backup": f"--scenario backup {RESTORED} --retention 100",
    "backup-old": f"--scenario backup {RESTORED} --retention 100 --days-old 3",
    "fence": "--scenario fence --nodes 4 --rate 100 --lean",
    "cut-source": "--scenario cut-source --nodes 5 --rate 300 --seconds 45",
}
# The same faults under other tunings and other rules, with many verdicts that rest on every node's silence.
TUNINGS = {
    "storm-counts": f"--scenario storm {LIGHT} --change-rules --seconds 150",
    "storm-halts": f"--scenario storm {LIGHT} --lean --halts --sites 2 --nodes 6 --seconds 150",
    "jabs-counts": f"--scenario jabs {LIGHT} --lean --seconds 180",
    "jabs-far-sites": f"--scenario jabs {ACCOUNTS} --nodes 6 --sites 2 --latency 15 --out-of-phase --halts --seconds 150",
    "partition-counts": f"--scenario partition {LIGHT} --lean --calm 7",
    "crash-counts": f"--scenario crash {LIGHT} --change-rules --retention 100 --client",
    "amend-rivals": f"--scenario amend {LIGHT} --rivals --sites 2 --nodes 6",
    "pause-counts": f"--scenario pause {LIGHT} --change-rules",
    "jabs-random": f"--scenario jabs {RANDOM} --halts --seconds 150 --tuning checkpoint_epochs=20",
    "lulls-random": f"--scenario lulls {RANDOM} --seconds 150 --tuning fingerprint_bits=6",
    "storm-random": f"--scenario storm {RANDOM} --halts --seconds 150",
    "links": f"--scenario links {LIGHT} --lean",
    "loss-gap-counts": f"--scenario loss-gap {LIGHT} --change-rules",
    "closing-counts": f"--scenario closing {LIGHT} --change-rules",
    "loss-random": f"--scenario loss {RANDOM} --retention 100",
    "storm-lanes": f"--scenario storm {LIGHT} --logins 500 --lanes 2 --change-rules --seconds 150",
    "jabs-lanes": f"--scenario jabs {RANDOM} --lanes 2 --halts --seconds 150 --tuning checkpoint_epochs=20",
    "crash-lanes": f"--scenario crash {LIGHT} --logins 500 --lanes 1 --change-rules --retention 100 --client",
    "hubs-lanes": f"--scenario hubs {ACCOUNTS} --logins 500 --lanes 2,1,4,0 --sites 2 --nodes 6",
}
APART = "--sites 3 --apart 40 --nodes 9 --rate 300 --lean"
SITES = {
    "site-cut": f"--scenario site-cut {APART} --seconds 600",
    "site-lost": f"--scenario site-lost {APART} --retention 100",
    "site-lost-old": f"--scenario site-lost {APART} --retention 100 --days-old 3",
    "site-lost-spanning": f"--scenario site-lost {APART} --retention 100 --journal sites",
    "site-cut-spanning": f"--scenario site-cut {APART} --seconds 30 --journal sites",
    "site-calm": f"--scenario site-calm {APART} --timed",
}
MONEY = "--nodes 5 --rate 100 --money 40 --lean"
STORED = "--nodes 5 --rate 100 --loans 30 --lean"
KEPT = "--nodes 9 --rate 50 --loans 10 --lean"
POSTED = "--sources http --nodes 5 --rate 400 --lean"
# The wider language, stored instances, sources, and changes of nodes, machines and certificates.
FEATURES = {
    "crash-money": f"--scenario crash {MONEY} --change-rules",
    "storm-money": f"--scenario storm {MONEY} --halts --seconds 100",
    "jabs-money": f"--scenario jabs {MONEY} --seconds 100",
    "disk-stored": f"--scenario disk {STORED} --retention 100",
    "crash-stored": f"--scenario crash {STORED} --change-rules",
    "jabs-keepers": f"--scenario jabs {KEPT} --seconds 150",
    "crash-keepers": f"--scenario crash {KEPT}",
    "upgrade-keepers": f"--scenario upgrade {KEPT}",
    "upgrade": f"--scenario upgrade {STORED} --change-rules",
    "upgrade-local": f"--scenario upgrade {STORED} --journal local",
    "crash-posts": f"--scenario crash {POSTED} --change-rules",
    "storm-posts": f"--scenario storm {POSTED} --seconds 100",
    "disk-posts": f"--scenario disk {POSTED} --calm 7",
    "pause-keyed": f"--scenario pause {POSTED} --sources keyed",
    "crash-keyed": f"--scenario crash {POSTED} --sources keyed",
    "amend-posts": f"--scenario amend-sources {POSTED}",
    "amend-exact": f"--scenario amend-sources {POSTED} --sources exact",
    "crash-mapped": f"--scenario crash {POSTED} --mapped --change-rules",
    "kafka-mapped": "--scenario kafka --nodes 4 --rate 300 --lean --mapped --change-rules",
    "amend-mapped": f"--scenario amend-sources {POSTED} --mapped",
    "growth": "--scenario growth --nodes 4 --rate 200 --lean",
    "storm-exact": f"--scenario storm {POSTED} --sources exact --seconds 100",
    "move": "--scenario move --nodes 5 --rate 400",
    "rotate": "--scenario rotate --nodes 5 --rate 400 --lean --calm 7",
    "kafka": "--scenario kafka --nodes 4 --rate 300 --lean",
    "kafka-cut": "--scenario kafka-cut --nodes 4 --rate 300 --lean",
}
SUITES = {"faults": {scenario: f"--scenario {scenario} {load}" for scenario, load in FAULTS.items()},
          "hostile": {attack: f"--scenario {attack}" for attack in ATTACKS}, "regressions": REGRESSIONS, "tunings": TUNINGS, "sites": SITES,
          "features": FEATURES}
# A long calm shows a verdict that is stuck, but lets each recovery end. These runs strike again before it has.
SUITES["hurried"] = {f"{name}-hurried": f"{options} --hurried" for suite in ("faults", "hostile") for name, options in SUITES[suite].items()}
SUITES["suite"] = {name: options for runs in SUITES.values() for name, options in runs.items()}


def shares_of_cores(jobs):
    """Lateness fails a run, so no run may take another's cores. With more jobs than cores, they must share."""
    cores, shares = sorted(os.sched_getaffinity(0)), queue.SimpleQueue()
    for job in range(jobs):
        shares.put(",".join(map(str, cores[job * len(cores) // jobs:(job + 1) * len(cores) // jobs] or cores)))
    return shares


def run_suite(options):
    folder = options.folder or Path(tempfile.mkdtemp(prefix="faultcheck-"))
    folder.mkdir(parents=True, exist_ok=True)
    runs, free_cores = {name: SUITES[options.scenario][name] for name in options.only or SUITES[options.scenario]}, shares_of_cores(options.jobs)

    def run(name):
        began, output, cores = time.monotonic(), folder / f"{name}.txt", free_cores.get()
        # Runs of other tunings have a seed each, so that they draw other rules and victims.
        seed = options.seed + (list(TUNINGS).index(name) if name in TUNINGS else 0)
        released = ["--released", options.released] if options.released and name.startswith("upgrade") else []
        with open(output, "w") as file:
            held = not subprocess.run(["taskset", "-c", cores, sys.executable, sys.argv[0], *runs[name].split(), "--seed", str(seed),
                                       *released, "--crowded", "--obligo", options.obligo, "--folder", folder / name],
                                      stdout=file, stderr=file).returncode
        free_cores.put(cores)
        broken = [line for line in output.read_text().splitlines() if line.startswith(("VIOLATED", "Traceback"))]
        print(f"{name}: {'held' if held else 'FAILED'} in {time.monotonic() - began:.0f} s", *broken, sep="\n    ", flush=True)
        return held

    print(f"seed {options.seed}; the records are in {folder}", flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        failed = [name for name, held in zip(runs, pool.map(run, runs)) if not held]
    print(f"FAILED: {' '.join(failed)}" if failed else "every promise held in every scenario")
    return not failed
