"""The faults, and the scenarios that string them together. Each stays within what the contract says is survived."""
import json
import os
import random
import shutil
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from functools import partial

from . import accounts
from .driver import PATIENCE_S
from .ledger import encode
from .sources import SourceAmender
from .web import FAILURES, Caller, bearer, connect
from .workload import EPOCH_S

OUTAGE_S = 7  # longer than the 5 s within which another machine should have taken over
LONG_OUTAGE_S = 55
CUT_S = 15  # long enough for a follower or a route that is stuck to show
DECLARING_S = 5.5  # a change that declares an event waits so long before it is agreed
CALM_S = 4
SPELL_S = 12  # after each fault, so that a verdict which it left stuck is not freed by the next
KINDS = ("region", "settlement", "log")
BLOWS = ("killed", "paused", "cut off")
UDP = "meta l4proto udp"


def core_ticks():
    """The idle time, and all the time, of the cores that this run may use."""
    ours = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    with open("/proc/stat") as lines:
        rows = [[int(ticks) for ticks in row[1:9]] for row in map(str.split, lines) if row[0] in ours]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


class Nemesis:
    def __init__(self, cluster, driver, seed, seconds, spell_s=SPELL_S, halts=False):
        self._seconds, self._spell_s, self._halts = seconds, spell_s, halts
        self._cluster, self._driver, self._deployment = cluster, driver, driver.deployment
        self._random, self._everyone = random.Random(seed), list(driver.deployment.processes)

    def run(self, scenario):
        """Injects each of the scenario's faults once, and goes round again until the time is up."""
        end = time.monotonic() + self._seconds
        self._leave_alone(2 * CALM_S)
        while True:
            for fault in self.faults_of(scenario):
                fault(self)
                self._recover()
            if time.monotonic() > end:
                return

    def faults_of(self, scenario):
        return SCENARIOS[scenario]

    def _recover(self):
        if self._halts:
            self._recover_without_load()
        else:
            self._driver.await_health()
            self._leave_alone(self._spell_s)

    def _recover_without_load(self):
        """The ledgers save what they have begun to send and then stop, so that no later epoch can free a verdict."""
        time.sleep(self._random.choice((0, self._random.uniform(0, 3))))
        for ledger in self._driver.ledgers.values():
            ledger.silent = True
        self._driver.await_standstill()
        self._leave_alone(self._spell_s)
        for ledger in self._driver.ledgers.values():
            ledger.silent = False
        self._driver.await_health()
        time.sleep(self._random.uniform(0, 2))

    def _leave_alone(self, seconds):
        """Records a spell in which all is healthy, and so every verdict is owed in time."""
        began, (idle_before, ticks_before) = self._driver.recorder.now(), core_ticks()
        time.sleep(seconds)
        idle, ticks = core_ticks()
        self._driver.recorder.write("spells", began=began, busy=1 - (idle - idle_before) / (ticks - ticks_before), status=self._driver.status())

    def _status(self):
        answers = []
        self._driver.wait_for("the status is given", lambda: answers.append(self._driver.status()) or answers[-1])
        return answers[-1]

    def _group(self, kind):
        """The replicas of a random journal or partition, its leader first."""
        status = self._status()
        if kind == "log":
            number = self._random.randrange(len(self._deployment.partitions))
            seats, leader = self._deployment.partitions[number], status["partitions"][number].get("led_by")
        else:
            node = self._random.choice(self._deployment.groups["regions" if kind == "region" else kind])
            seats, leader = self._deployment.seats[node], next(n.get("served_by") for n in status["nodes"] if n["name"] == node)
        return sorted(seats, key=lambda seat: seat != leader)

    def _others(self, *names):
        return [name for name in self._everyone if name not in names]

    @contextmanager
    def _fault(self, name, victims, takeover=False, silent=()):
        """Records the fault, with the nodes and partitions that the victims led. `takeover` if others can stand in."""
        status, recorder = self._status(), self._driver.recorder
        nodes = [n["name"] for n in status["nodes"] if n.get("served_by") in victims] + list(silent)
        partitions = [p["partition"] for p in status["partitions"] if p.get("led_by") in victims]
        self._driver.say(f"{name}: {' '.join([*victims, *silent])}")
        began = recorder.now()
        try:
            yield
        finally:
            recorder.write("faults", fault=name, began=began, victims=victims, nodes=nodes, partitions=partitions,
                           takeover=takeover and (self._deployment.journal != "local" or not nodes))

    def _note_status(self, missing):
        """Keeps what `obligo status` says while these nodes have no one to serve them."""
        cluster = self._deployment.file.parent
        self._driver.recorder.write("status", missing=missing, text=self._cluster.command("status", "--data", cluster).stdout,
                                    json=json.loads(self._cluster.command("status", "--data", cluster, "--json").stdout or "null"))

    # --- Processes that die or pause

    def none(self):
        pass

    def kill(self, kind):
        victim = self._group(kind)[0]
        with self._fault(f"kill a {kind} leader", [victim], takeover=True):
            self._cluster.kill(victim)
            time.sleep(OUTAGE_S)
            self._cluster.start(victim)

    def kill_until_replaced(self, kind):
        """The victim stays dead until others lead all that it led, so its return cannot hide a takeover that never comes."""
        victim = self._group(kind)[0]
        with self._fault(f"kill a {kind} leader until another takes over", [victim]):
            self._cluster.kill(victim)
            time.sleep(2)
            self._driver.wait_for(f"others have taken over from {victim}", lambda: not {None, victim} & self._leaders())
            self._cluster.start(victim)

    def _leaders(self):
        status = self._status()
        return {*(n.get("served_by") for n in status["nodes"]), *(p.get("led_by") for p in status["partitions"])}

    def pause(self, kind):
        victim = self._group(kind)[0]
        with self._fault(f"pause a {kind} leader", [victim], takeover=True):
            self._cluster.pause(victim)
            time.sleep(OUTAGE_S)
            self._cluster.resume(victim)

    def kill_many(self, count):
        victims = self._random.sample(self._everyone, count or len(self._everyone))
        with self._fault(f"kill {count or 'all'} at once", victims):
            self._cluster.kill(*victims)
            time.sleep(2)
            self._cluster.start(*victims)

    def upgrade(self) -> None:
        """Everything is killed again while the new build takes over what the earlier one left."""
        with self._fault("the cluster is upgraded", self._everyone):
            self._cluster.kill(*self._everyone)
            self._cluster.upgrade()
            self._cluster.start(*self._everyone)
            self._driver.wait_for("every replica set has a leader", lambda: None not in self._leaders())
            self._cluster.kill(*self._everyone)
            self._cluster.start(*self._everyone)

    def kill_group(self, kind):
        victims = self._group(kind)
        with self._fault(f"kill every replica of a {kind} node", victims):
            self._cluster.kill(*victims)
            time.sleep(3)
            self._note_status([node for node, seats in self._deployment.seats.items() if set(seats) <= set(victims)])
            self._cluster.start(*victims)

    def long_absence(self):
        victims = self._group("settlement")
        with self._fault(f"every replica of a settlement node is away for {self._seconds} s", victims):
            self._cluster.kill(*victims)
            time.sleep(self._seconds)
            self._driver.say(f"the others' memory, in MiB: {self._cluster.memory_mib()}")
            self._cluster.start(*victims)
            self._driver.wait_for("every ledger has caught up", self._driver.caught_up, PATIENCE_S + self._seconds)

    def restart_busy_node(self, times):
        """Whoever serves the node with the long journal is killed, and its successors too while they read that journal again."""
        seats = self._deployment.seats[accounts.BUSY]
        with self._fault(f"the busy node's leader is killed {times} times", seats):
            for _ in range(times):
                victim = next(n.get("served_by") for n in self._status()["nodes"] if n["name"] == accounts.BUSY) or seats[0]
                self._cluster.kill(victim)
                self._cluster.start(victim)
                self._driver.await_listening(victim)
                time.sleep(self._random.uniform(1, 3))

    def log_outage(self, how):
        """Two of three are enough to stop every partition. The nodes go on, and then all ask at once what has piled up."""
        victims = sorted({seat for seats in self._deployment.partitions for seat in seats[:2]}) if how == "paused" else self._deployment.log_processes
        with self._fault(f"the log is {how} for {LONG_OUTAGE_S} s", victims):
            self._strike(victims, how, LONG_OUTAGE_S)

    def jab(self, lull=False):
        """One short fault of any kind. In a `lull`, a ledger is silent before, during and after it."""
        r = self._random
        victim = self._group(r.choice((*KINDS, "log")))[0]
        how = r.choice((*BLOWS, "mute", "deaf", "lossy", "partly cut off"))
        seconds = r.choice((r.uniform(0.3, 2), r.uniform(2, 9)))
        ledger = self._driver.ledgers[r.choice(sorted(self._driver.ledgers))] if lull else None
        meanwhile = f", while the ledger of {ledger.node} is silent" if lull else ""
        with self._fault(f"{victim} is {how} for {seconds:.1f} s{meanwhile}", self._everyone):
            if lull:
                ledger.silent = True
                time.sleep(r.uniform(0, 10))
            if how in BLOWS:
                self._strike([victim], how, seconds)
            else:
                self._disturb(victim, how, seconds)
            if lull:
                time.sleep(r.uniform(0, 3))
                ledger.silent = False

    def storm(self):
        """Kills, pauses and cuts that overlap, and that strike processes in the middle of recovering."""
        cluster = self._cluster
        with self._fault("a storm", self._everyone):
            for _ in range(10):
                killed, paused, *side = self._random.sample(self._everyone, self._random.randint(3, 6))
                cluster.kill(killed)
                cluster.start(killed)
                cluster.pause(paused)
                cluster.drop(side, self._others(*side))
                time.sleep(self._random.uniform(0.3, 4))
                cluster.resume(paused)
                cluster.heal()

    def closing_storm(self):
        """Ledgers close one by one, and their leaders die while the verdicts that this settles are on their way."""
        ledgers = [ledger for ledger in self._driver.ledgers.values() if not ledger.closed]
        for ledger in self._random.sample(ledgers, len(ledgers)):
            victims = {self._deployment.seats[ledger.node][0], self._group(self._random.choice(KINDS))[0]}
            with self._fault(f"kills as {ledger.node} closes", sorted(victims)):
                ledger.closing = True
                time.sleep(self._random.uniform(0, 0.2))
                self._cluster.kill(*victims)
                self._cluster.start(*victims)
                self._driver.await_health()

    # --- The network

    def _disturb(self, victim, how, seconds):
        others, percent = self._others(victim), 40 if how == "lossy" else 100
        if how == "partly cut off":
            others = self._random.sample(others, self._random.randint(1, 3))
        if how != "mute":
            self._cluster.drop(others, [victim], percent)
        if how != "deaf":
            self._cluster.drop([victim], others, percent)
        time.sleep(seconds)
        self._cluster.heal()

    def lose_link(self, kind, other_kind, way):
        """Both keep their followers, and so their lead."""
        one = self._group(kind)[0]
        other = self._group(other_kind)[0]
        other = other if other != one else self._random.choice(self._others(one))
        with self._fault(f"a {kind} leader loses its link to a {other_kind} leader, {way}: {one} and {other}", self._everyone):
            self._cluster.drop([one], [other])
            if way == "both ways":
                self._cluster.drop([other], [one])
            time.sleep(CUT_S)
            self._cluster.heal()

    def cut_off_source(self):
        """The process that the program's own subscriber reads from still answers clients, but has nothing to tell them."""
        victim = self._driver.command_source()
        with self._fault("the process that `obligo verdicts` reads from is cut off", [victim], takeover=True):
            self._strike([victim], "cut off", CUT_S + OUTAGE_S)

    def isolate(self, kind, way):
        victim = self._group(kind)[:1]
        others = self._others(*victim)
        with self._fault(f"a {kind} leader is {way}", victim, takeover=True):
            if way != "mute":
                self._cluster.drop(others, victim)
            if way != "deaf":
                self._cluster.drop(victim, others)
            time.sleep(OUTAGE_S)
            self._cluster.heal()

    def flap(self, kind):
        """Outages about as long as an election, so that a deposed leader's last messages arrive among its successor's first."""
        cluster = self._cluster
        with self._fault(f"{kind} leaders flap", self._everyone):
            for _ in range(6):
                leader, *followers = self._group(kind)
                cluster.drop([leader], self._others(leader, *followers))
                time.sleep(self._random.uniform(0, 0.5))
                paused = [leader] if self._random.random() < 0.5 else []
                cluster.pause(*paused)
                cluster.drop([leader], followers)
                time.sleep(self._random.uniform(0.6, 2))
                cluster.heal()
                cluster.resume(*paused)
                time.sleep(1.5)

    def depose(self, kind):
        """A group's leaders are deposed one after another, while their leases are young and they can still reach the log."""
        cluster, seats = self._cluster, self._group(kind)
        with self._fault(f"{kind} leaders are deposed, and run on", self._everyone):
            for _ in range(10):
                leader = self._leader_among(seats)
                cluster.cut_copying(leader, [seat for seat in seats if seat != leader])
                paused = [leader] if self._random.random() < 0.5 else []
                cluster.pause(*paused)
                time.sleep(self._random.uniform(0.8, 1.6))
                cluster.resume(*paused)
                time.sleep(self._random.uniform(0.2, 1))
                cluster.heal()

    def _leader_among(self, seats):
        """Who leads a journal or partition that has these seats; the first of them if nobody does."""
        status = self._status()
        leaders = [*(n.get("served_by") for n in status["nodes"] if set(self._deployment.seats[n["name"]]) == set(seats)),
                   *(p.get("led_by") for p in status["partitions"] if set(self._deployment.partitions[p["partition"]]) == set(seats))]
        return next(filter(None, leaders), seats[0])

    def split(self):
        side = self._random.sample(self._everyone, len(self._everyone) // 2)
        with self._fault("the network splits in two", self._everyone):
            self._cluster.cut(side, self._others(*side))
            time.sleep(OUTAGE_S)
            self._cluster.heal()

    def cut_one_link(self, kind):
        leader, *followers = self._group(kind)
        with self._fault(f"a {kind} leader loses one follower and one stranger", self._everyone):
            self._cluster.cut([leader], [*followers[:1], self._random.choice(self._others(leader, *followers))])
            time.sleep(OUTAGE_S)
            self._cluster.heal()

    def lose_packets(self):
        with self._fault("15% of packets are lost", self._everyone):
            self._cluster.drop(self._everyone, self._everyone, percent=15)
            time.sleep(OUTAGE_S)
            self._cluster.heal()

    def lose_datagrams(self, name, percent=100, only=UDP):
        with self._fault(name, self._everyone):
            self._driver.note_datagrams(f"before {name}")
            self._cluster.drop(self._everyone, self._everyone, percent, only)
            time.sleep(OUTAGE_S)
            self._cluster.heal()

    def echo_datagrams(self, percent):
        """Each datagram comes again up to 3 s later, some with a bit flipped. Where the first was lost, that reorders them."""
        victim = self._group("log")[0]
        with self._fault(f"datagrams are repeated and spoiled, {percent}% are lost, and a log leader restarts", self._everyone):
            self._driver.note_datagrams("before datagrams are repeated")
            self._cluster.drop(self._everyone, self._everyone, percent, UDP)
            with ThreadPoolExecutor() as pool:
                echoed = pool.submit(self._cluster.echo_datagrams, 2 * OUTAGE_S, self._random.random())
                time.sleep(OUTAGE_S)
                self._cluster.kill(victim)
                self._cluster.start(victim)
            self._driver.say(f"{echoed.result()} datagrams were repeated")
            self._cluster.heal()

    def mute_datagrams(self, kind):
        victim = self._group(kind)[:1]
        with self._fault(f"only the datagrams that a {kind} leader sends are lost", victim):
            self._driver.note_datagrams(f"before a {kind} leader's are lost")
            self._cluster.drop(victim, self._others(*victim), only=UDP)
            time.sleep(OUTAGE_S)
            self._cluster.heal()

    # --- Hubs, and changes of rules

    def _hubs(self):
        return sorted({p.get("led_by") or self._deployment.partitions[p["partition"]][0] for p in self._status()["partitions"]})

    def cut_off_shared_machine(self) -> None:
        """It has the first hub, which also leads the control log, and a node of each partition."""
        status = self._status()
        victims = [status["partitions"][0]["led_by"]]
        for partition in range(len(self._deployment.partitions)):
            for node in status["nodes"]:
                together = {*victims, node["served_by"]}
                if self._deployment.partition_of[node["name"]] == partition and all(len(together & set(seats)) < 2 for seats in self._deployment.seats.values()):
                    victims.append(node["served_by"])
                    break
        with self._fault("a machine with a hub and nodes is cut off", victims, takeover=True):
            self._strike(victims, "cut off", CUT_S)

    def _strike(self, victims, how, seconds):
        cluster, others = self._cluster, self._others(*victims)
        if how == "killed":
            cluster.kill(*victims)
        elif how == "paused":
            cluster.pause(*victims)
        else:
            cluster.cut(victims, others)
        time.sleep(seconds)
        if how == "killed":
            cluster.start(*victims)
        cluster.resume(*victims)
        cluster.heal()

    def strike_hubs(self, how):
        """The log's leaders gather what many nodes say, so some of them fail together with one who has just told them."""
        with self._fault(f"log leaders and a node's leader are {how}, three times", self._everyone):
            for _ in range(3):
                hubs = self._hubs()
                victims = [*self._random.sample(hubs, self._random.randint(1, len(hubs))), self._group(self._random.choice(KINDS[:2]))[0]]
                self._strike(victims, how, self._random.uniform(0.8, 3))
                time.sleep(self._random.uniform(1, 3))

    def part_hubs(self):
        """They keep their followers, and so their lead."""
        hubs, members = self._hubs(), self._random.sample(list(self._deployment.seats), 3)
        with self._fault("log leaders lose each other, and then three nodes", self._everyone):
            for hub in hubs:
                self._cluster.drop([hub], [other for other in hubs if other != hub])
            time.sleep(OUTAGE_S)
            self._cluster.heal()
            self._cluster.cut(hubs, members)
            time.sleep(OUTAGE_S)
            self._cluster.heal()

    def strike_change(self, how, after_s=0):
        """Strikes just as a change of rules is asked for, or `after_s` later: first a log leader, then a node, which misses it."""
        asking = self._driver.amenders[0].asking
        for kind, outage_s in (("log", 2), ("log", 2), (self._random.choice(KINDS[:2]), OUTAGE_S)):
            victim = self._group(kind)[:1]
            with self._fault(f"a {kind} leader is {how} as the rules change", victim):
                asking.clear()
                self._driver.wait_for("the next change of rules", lambda: asking.wait(5))
                time.sleep(after_s + self._random.uniform(0, 0.25))
                self._driver.recorder.write("strikes", victims=victim, how=how, after_s=after_s)
                self._strike(victim, how, outage_s)
                self._driver.await_health()

    def strike_change_of_sources(self, how):
        """Every source is changed, and a log leader is struck just then. Next time it is a node, which misses the change."""
        amender = SourceAmender(self._deployment, self._driver.workload, self._driver.recorder, self._random.random())
        for kind, outage_s in (("log", 2), (self._random.choice(KINDS[:2]), OUTAGE_S)):
            victim, version = self._group(kind)[:1], self._driver.newest_version()["version"] + 1
            with self._fault(f"a {kind} leader is {how} as the sources change", self._everyone), ThreadPoolExecutor() as pool:
                change = pool.submit(amender.change_to, version)
                time.sleep(self._random.uniform(0, 0.25))
                self._strike(victim, how, outage_s)
                change.result()
                self._driver.wait_for(f"every source goes by version {version}", lambda: all(
                    (node.get("source") or {}).get("settings_version") == version for node in self._status()["nodes"]))
                self._driver.await_health()

    # --- Disks

    def _spoil(self, victim, how):
        self._cluster.kill(victim)
        if how == "empty":
            self._cluster.wipe(victim)
        elif how == "old":
            self._cluster.restore(victim)
        else:
            self._cluster.damage(victim, how, self._random)

    def bad_disk(self, kind, how):
        victim = self._group(kind)[0]
        with self._fault(f"a {kind} leader returns with its disk {how}", [victim]):
            if how == "old":
                self._cluster.back_up(victim)
                time.sleep(3)
            self._spoil(victim, how)
            self._cluster.start(victim)
            self._driver.await_health()

    def relapse(self, kind, how):
        """A disk goes bad while everything is down, and its process is killed again and again as it catches up."""
        victim = self._group(kind)[0]
        with self._fault(f"all are killed, and a {kind} leader returns in fits with its disk {how}", self._everyone):
            if how == "old":
                self._cluster.back_up(victim)
                time.sleep(3)
            self._cluster.kill(*self._others(victim))
            self._spoil(victim, how)
            self._cluster.start(*self._everyone)
            for _ in range(4):
                self._driver.await_listening(victim)
                time.sleep(self._random.uniform(0, 2))
                self._cluster.kill(victim)
                self._cluster.start(victim)

    def amnesia(self, kind, how):
        """Two replicas save what the third misses. One forgets, and meets the third while the other is away."""
        keeper, forgetter, laggard = self._group(kind)
        with self._fault(f"a {kind} replica with its disk {how} meets one that lags", [keeper, forgetter, laggard]):
            if how == "old":
                self._cluster.back_up(forgetter)
            self._cluster.cut([laggard], [keeper, forgetter])
            time.sleep(5)
            self._cluster.pause(keeper)
            self._spoil(forgetter, how)
            self._cluster.heal()
            self._cluster.start(forgetter)
            time.sleep(12)
            self._cluster.resume(keeper)

    def lose_only_disk(self, kind, how, repair):
        node = self._group(kind)[0]
        with self._fault(f"a {kind} node's only disk is {how}; its ledger's answer is {repair}", [node]):
            if how == "old":
                self._cluster.back_up(node)
                time.sleep(3)
            self._spoil(node, how)
            self._make_up_loss([node], repair, [node])

    def lose_two_disks_in_blackout(self, repair):
        """An owner and a node that answers it both lose their only disks, and nobody else remembers more than it had saved."""
        nodes = [self._group(kind)[0] for kind in KINDS[:2]]
        with self._fault(f"all are killed, and {' and '.join(nodes)} lose their only disks; the answer is {repair}", self._everyone):
            self._cluster.kill(*self._everyone)
            for node in nodes:
                self._cluster.wipe(node)
            self._make_up_loss(nodes, repair, self._everyone)

    def _make_up_loss(self, nodes, repair, dead):
        had_reached = {ledger: ledger.position() for ledger in map(self._driver.ledgers.get, nodes)}
        for ledger in had_reached:
            self._driver.recorder.write("losses", node=ledger.node)
            ledger.after_loss = repair
        self._cluster.start(*dead)
        self._driver.wait_for("the loss is made up", lambda: all(ledger.position() > was for ledger, was in had_reached.items()))
        for ledger in had_reached:
            ledger.after_loss = None

    def replace(self, kind):
        victim = self._group(kind)[0]
        with self._fault(f"a {kind} leader's machine is replaced", [victim], takeover=True):
            self._cluster.kill(victim)
            time.sleep(OUTAGE_S)
            self._cluster.replace(victim)

    def replaced_machine_returns(self, kind):
        """A machine hangs and is replaced. It wakes beside the replica that has missed what the other two have saved since."""
        cluster, (victim, keeper, laggard) = self._cluster, self._group(kind)
        with self._fault(f"a {kind} leader's machine is replaced, and returns", self._everyone), cluster.on_own_machine(victim) as (own, old):
            self._driver.await_health()
            time.sleep(CALM_S)
            os.killpg(old.pid, signal.SIGSTOP)
            cluster.replace(victim)
            self._driver.await_health()
            cluster.pause(laggard)
            time.sleep(OUTAGE_S)
            cluster.pause(victim, keeper)
            cluster.resume(laggard)
            os.killpg(old.pid, signal.SIGCONT)
            self._ask_positions(own, [victim, laggard], CUT_S)
        cluster.resume(victim, keeper)

    def move(self, kind):
        """A leader is moved. Its successor is killed as it catches up, and the old machine, which is told nothing, runs on."""
        cluster, victim = self._cluster, self._group(kind)[0]
        with self._fault(f"a {kind} leader is moved", self._everyone), cluster.on_own_machine(victim) as (own, _):
            self._driver.await_health()
            time.sleep(CALM_S)
            cluster.move(victim)
            self._ask_positions(own, [victim], self._random.uniform(3, 7))
            self._strike([victim], "killed", 0)
            self._ask_positions(own, [victim], CUT_S)

    def change_certificates(self, kind, step):
        """A step of a rotation, or with none, the revocation of a leader's. That leader is then killed, so that new links are made."""
        victim = self._group(kind)[0]
        self._cluster.command("certs", self._deployment.file, f"--rotate={step}" if step else f"--revoke={victim}").check_returncode()
        self._deployment.trust_again()
        self._leave_alone(self._spell_s)
        self.kill(kind)

    def replace_running(self, kind, how):
        """A node's only machine is replaced while its ledger still reaches it.

        The loss is recorded once it no longer answers. If it answers beside its successor, the position therefore goes back.
        """
        cluster, node = self._cluster, self._group(kind)[0]
        ledger, stale = self._driver.ledgers[node], self._deployment.log_processes[:2] if how == "still heard" else []
        with self._fault(f"the machine of {node} is replaced while it is {how}", self._everyone):
            with cluster.on_own_machine(node) as (own, old), ThreadPoolExecutor(1) as pool:
                with cluster.keeping_their_file(stale):
                    self._driver.await_health()
                    cluster.cut([node], self._others(node, *stale))
                    if how == "paused":
                        os.killpg(old.pid, signal.SIGSTOP)
                    cluster.replace(node)
                    self._ask_positions(self._deployment, [node], LONG_OUTAGE_S if stale else 0)
                successor = pool.submit(self._driver.wait_for, "the successor answers", lambda: self._ask_positions(self._deployment, [node], 1))
                self._driver.wait_for("the old machine stops answering", lambda: not self._ask_positions(own, [node], 2))
                self._driver.recorder.write("losses", node=node)
                ledger.after_loss = "resend"
                successor.result()
                with suppress(ProcessLookupError):
                    os.killpg(old.pid, signal.SIGCONT)
                for _ in range(2):
                    self._ask_positions(own, [node], CALM_S)
                    self._ask_positions(self._deployment, [node], 1)
                    cluster.heal()
            self._driver.await_health()
            ledger.after_loss = None

    def _ask_positions(self, deployment, processes, seconds):
        """As a ledger does that still has the addresses of this deployment. Says whether any was given."""
        caller, recorder, end, given = Caller(deployment), self._driver.recorder, time.monotonic() + seconds, False
        while time.monotonic() < end:
            for node, process in [(node, seat) for node, seats in deployment.seats.items() for seat in seats if seat in processes]:
                began = recorder.now()
                reply = caller.call(process, f"/v1/nodes/{node}/position", deployment.tokens[f"ledger:{node}"], timeout=1)
                recorder.write(f"exchanges-{node}", kind="position", began=began, process=process, status=reply.status, reply=reply.text)
                given |= reply.status == 200
            time.sleep(0.3)
        return given

    def full_disks(self, kind, count):
        victims = self._group(kind)[:count]
        for victim in victims:
            with self._fault("a restart, onto a small disk", [victim]):
                self._cluster.move_to_small_disk(victim)
                self._driver.await_health()
        with self._fault(f"{len(victims)} of a {kind} group's disks are full", victims, takeover=count == 1):
            for victim in victims:
                self._cluster.fill_disk(victim)
            time.sleep(2 * OUTAGE_S)
            for victim in victims:
                self._cluster.free_disk(victim)

    # --- Clients

    def silent_ledger(self, group):
        ledger = self._driver.ledgers[self._random.choice(self._deployment.groups[group])]
        with self._fault("a ledger is silent", [], silent=[ledger.node]):
            ledger.silent = True
            time.sleep(OUTAGE_S)
            self._note_status([ledger.node])
            ledger.silent = False

    def ledger_ahead(self, group):
        ledger = self._driver.ledgers[self._random.choice(self._deployment.groups[group])]
        with self._fault(f"the ledger of {ledger.node} runs 100 s ahead", []):
            ledger.ahead_through = ledger.position()[0] + round(100 / EPOCH_S)
            time.sleep(OUTAGE_S)

    def revoke_token(self):
        """A new reader follows the log at every process, and then the file of tokens is put back as it was."""
        file = self._deployment.file.parent / "secrets" / "tokens"
        before = file.with_name("tokens.before")
        shutil.copyfile(file, before)
        token, recorder = self._cluster.command("token", self._deployment.file, "reader").stdout.strip(), self._driver.recorder
        give_up = recorder.now() + PATIENCE_S

        def follow(process):
            with closing(connect(self._deployment, process, PATIENCE_S)) as connection:
                connection.request("GET", "/v1/verdicts?follow=true&rule=one_primary_0", headers=bearer(token))
                response = connection.getresponse()
                following.release()
                with suppress(*FAILURES):
                    while response.read1(1 << 16) and recorder.now() < give_up:
                        pass
                return response.status, recorder.now()

        following = threading.Semaphore(0)
        with self._fault("a token is revoked", []), ThreadPoolExecutor(len(self._everyone)) as pool:
            ends = pool.map(follow, self._everyone)
            for _ in self._everyone:
                following.acquire(timeout=10)
            time.sleep(2)
            revoked = recorder.now()
            before.replace(file)
            afterwards = [Caller(self._deployment).call(process, "/v1/process", token).status for process in self._everyone]
            for process, (status, ended), then in zip(self._everyone, ends, afterwards):
                recorder.write("revocations", process=process, status=status, lasted=ended - revoked, cut=ended < give_up, then=then)

    def flood(self):
        """An old batch, swollen with payload, from many connections at once; and connections that say nothing."""
        ledger = self._driver.ledgers[self._random.choice(self._deployment.groups["settlement"])]
        batch = next(batch for batch in reversed(ledger.sent[:ledger.acknowledged - 5]) if batch["events"])
        swollen = {**batch, "events": [{**event, "memo": "x" * (8_000_000 // len(batch["events"]))} for event in batch["events"]]}
        body, token, end = encode([swollen]), self._deployment.tokens[f"ledger:{ledger.node}"], time.monotonic() + OUTAGE_S
        victim, recorder = next(n["served_by"] for n in self._status()["nodes"] if n["name"] == ledger.node), self._driver.recorder

        def pour(number):
            caller, kind = Caller(self._deployment), "repeat" if number else "oversized"
            while time.monotonic() < end:
                began = recorder.now()
                reply = caller.call(victim, "/v1/batches", token, body if number else b"\n".join([body] * 3), timeout=10)
                recorder.write(f"exchanges-{ledger.node}", kind=kind, began=began, process=victim, status=reply.status,
                               batch={"epoch": batch["epoch"]}, reply=reply.text, content_type=reply.content_type)
                time.sleep(0.05)

        with self._fault("a flood", [victim]), ThreadPoolExecutor(48) as pool:
            idle = [socket.socket() for _ in range(600)]
            for number, connection in enumerate(idle):
                connection.setblocking(False)
                process = self._deployment.processes[victim]
                connection.connect_ex((process["host"], list(process["ports"].values())[number % 3]))
            list(pool.map(pour, range(48)))
            for connection in idle:
                connection.close()


def each(fault, kinds=KINDS, **settings):
    return [partial(fault, kind=kind, **settings) for kind in kinds]


N = Nemesis
SCENARIOS = {
    "calm": [N.none],
    "quick": [*each(N.kill, ["settlement"]), *each(N.pause, ["log"]), partial(N.kill_many, count=None)],
    "crash": [*each(N.kill), *each(N.kill_group, ["settlement"]), partial(N.kill_many, count=4), partial(N.kill_many, count=None)],
    "upgrade": [*each(N.kill, ["settlement"]), N.upgrade, *each(N.kill)],
    "takeover": each(N.kill_until_replaced),
    "pause": [*each(N.pause), partial(N.silent_ledger, group="regions"), partial(N.silent_ledger, group="settlement")],
    "partition": [*each(N.isolate, way="cut off"), *each(N.isolate, KINDS[1:], way="deaf"), *each(N.isolate, KINDS[1:], way="mute"),
                  N.split, *each(N.cut_one_link, KINDS[1:]), N.lose_packets],
    "links": [partial(N.lose_link, kind=kind, other_kind=other, way=way) for kind, other, way in (
        ("log", "region", "both ways"), ("log", "settlement", "one way"), ("region", "log", "one way"), ("region", "settlement", "both ways"))],
    "cut-source": [N.cut_off_source],
    "storm": [N.storm],
    "jabs": [N.jab],
    "lulls": [partial(N.jab, lull=True)],
    "busy-restart": [partial(N.restart_busy_node, times=times) for times in (1, 3, 1)],
    "log-outage": [partial(N.log_outage, how="paused"), partial(N.kill_many, count=None), partial(N.log_outage, how="killed")],
    "flap": each(N.flap),
    "depose": each(N.depose),
    "datagrams": [partial(N.echo_datagrams, percent=0), partial(N.echo_datagrams, percent=25), *each(N.mute_datagrams, KINDS[1:]),
                  partial(N.lose_datagrams, name="30% of datagrams are lost", percent=30),
                  partial(N.lose_datagrams, name="large datagrams are lost", only="udp length > 200"),
                  partial(N.lose_datagrams, name="TCP is blocked", only="meta l4proto tcp"),
                  partial(N.lose_datagrams, name="UDP is blocked")],
    "hubs": [*(partial(N.strike_hubs, how=how) for how in BLOWS), N.part_hubs],
    "machine": [N.cut_off_shared_machine],
    "amend": [partial(N.strike_change, how=how, after_s=after_s) for after_s in (0, DECLARING_S) for how in BLOWS],
    "amend-sources": [partial(N.strike_change_of_sources, how=how) for how in BLOWS],
    "closing": [N.closing_storm],
    "absence": [N.long_absence],
    "disk": [fault for how in ("empty", "old", "torn", "corrupted") for fault in each(N.bad_disk, KINDS[1:], how=how)],
    "amnesia": [fault for how in ("empty", "old", "torn") for fault in each(N.amnesia, KINDS[1:], how=how)],
    "relapse": [fault for how in ("empty", "old", "corrupted") for fault in each(N.relapse, KINDS[1:], how=how)],
    "replace": each(N.replace),
    "return": each(N.replaced_machine_returns, KINDS[1:]),
    "move": each(N.move, KINDS[1:]),
    "rotate": [partial(N.change_certificates, kind=kind, step=step) for kind, step in (
        ("settlement", None), ("region", "begin"), ("log", "issue"), ("settlement", "finish"))],
    "replace-running": [partial(N.replace_running, kind=kind, how=how) for kind, how in (
        ("region", "cut off"), ("settlement", "paused"), ("region", "still heard"))],
    "full": [*each(N.full_disks, KINDS[1:], count=1), *each(N.full_disks, KINDS[1:], count=3)],
    "overload": [N.flood, partial(N.ledger_ahead, group="regions"), partial(N.ledger_ahead, group="settlement")],
    "revoke": [N.revoke_token, *each(N.pause, ["log"]), N.revoke_token],
    "loss": [*each(N.lose_only_disk, KINDS[:2], how="empty", repair="resend"), *each(N.lose_only_disk, KINDS[:2], how="old", repair="resend")],
    "loss-gap": [*each(N.lose_only_disk, KINDS[:2], how="old", repair="gap"), *each(N.lose_only_disk, KINDS[:2], how="empty", repair="gap")],
    "loss-blackout": [partial(N.lose_two_disks_in_blackout, repair=repair) for repair in ("resend", "resend", "gap")],
}
ONLY_WITH = {**dict.fromkeys(["disk", "amnesia", "relapse", "replace", "return", "move", "depose", "fence", "takeover", "amend-sources"], "replicated"),
             **dict.fromkeys(["loss", "loss-gap", "loss-blackout", "replace-running"], "local")}
