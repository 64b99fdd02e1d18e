"""Every attack and every scenario of faults, several at a time, each under a load that suits it."""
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
    "depose": CHANGING,
    "pause": f"{CHANGING} --explain",
    "flap": f"{CHANGING} --first-epoch 17990000000",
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


def run_suite(options):
    folder = options.folder or Path(tempfile.mkdtemp(prefix="faultcheck-"))
    folder.mkdir(parents=True, exist_ok=True)
    runs = {**(FAULTS if options.scenario == "suite" else {}), **dict.fromkeys(ATTACKS, "")}
    runs = {scenario: runs[scenario] for scenario in options.only or runs}

    def run(scenario):
        began, output = time.monotonic(), folder / f"{scenario}.txt"
        with open(output, "w") as file:
            held = not subprocess.run([sys.executable, sys.argv[0], "--scenario", scenario, *runs[scenario].split(), "--seed", str(options.seed),
                                       "--crowded", "--obligo", options.obligo, "--folder", folder / scenario],
                                      stdout=file, stderr=file).returncode
        broken = [line for line in output.read_text().splitlines() if line.startswith(("VIOLATED", "Traceback"))]
        print(f"{scenario}: {'held' if held else 'FAILED'} in {time.monotonic() - began:.0f} s", *broken, sep="\n    ", flush=True)
        return held

    print(f"seed {options.seed}; the records are in {folder}", flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        failed = [scenario for scenario, held in zip(runs, pool.map(run, runs)) if not held]
    print(f"FAILED: {' '.join(failed)}" if failed else "every promise held in every scenario")
    return not failed
