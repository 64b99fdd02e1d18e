"""Operators who keep changing the rules, whatever is failing meanwhile."""
import json
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .ledger import TRY_AGAIN
from .web import Caller

RIVAL_RULE = "\nrule rival on epoch expect alarm at all\n"
IDLE_RULE = "\nrule {name} on t: promoted(shard > 99) at all expect promoted at all\n"  # Nothing triggers it.
RACERS = 3


class Amender(threading.Thread):
    def __init__(self, deployment, workload, recorder, seed):
        super().__init__(daemon=True)
        self._deployment, self._recorder, self._random = deployment, recorder, random.Random(seed)
        self._caller, self._stopping = Caller(deployment), threading.Event()
        self.among = list(deployment.processes)  # whom it asks
        self._workload, self.asking = workload, threading.Event()  # set as each change is first sent

    def stop(self):
        """It first sees a change that it has begun through to an answer."""
        self._stopping.set()

    def run(self):
        version = 1
        while not self._stopping.wait(self._random.uniform(3, 9)) and self.change_to(version + 1):
            version += 1
            if self._deployment.business.orders:
                self._try_rival(version)

    def _post(self, version, addition="", caller=None, **fields):
        business, process = self._deployment.business, self._random.choice(self.among)
        files = [{"name": "rules.obl", "text": business.text(version) + addition}]
        body = json.dumps({"topology": business.topology(version), "files": files, **fields})
        return process, (caller or self._caller).call(process, "/v1/rules", self._deployment.tokens["operator"], body.encode(), timeout=10)

    def change_to(self, version):
        self.asking.set()
        while True:
            sent = self._recorder.now()
            process, reply = self._post(version, base=version - 1)
            self._recorder.write("changes", version=version, sent=sent, process=process, status=reply.status, reply=reply.text)
            if reply.status == 200:
                self._workload.declare(version)
            if reply.status not in TRY_AGAIN:
                return reply.status == 200
            time.sleep(0.2)

    def change_in_vain(self, base):
        """Another operator's change, which a log that has been put back to that version must not take."""
        process, reply = self._post(base + 1, IDLE_RULE.format(name="rival"), base=base)
        self._recorder.write("put-back-rivals", base=base, process=process, status=reply.status, reply=reply.text[:300])

    def _try_rival(self, version):
        """Another operator's change, which must have no effect: it starts from the version before, or is a dry run."""
        dry_run = self._random.random() < 0.5
        process, reply = self._post(version, RIVAL_RULE, base=version if dry_run else version - 1, dry_run=dry_run)
        self._recorder.write("rivals", version=version, dry_run=dry_run, process=process, status=reply.status, reply=reply.text)


class RacingAmender(Amender):
    """Several operators send a change from the same base at once, each twice. Theirs differ only in a rule that nothing triggers."""

    def change_to(self, version):
        self.asking.set()
        with ThreadPoolExecutor(RACERS) as pool:
            answers = dict(enumerate(pool.map(self._race, [version] * RACERS, range(RACERS))))
        while (shown := self._show(version)).status in TRY_AGAIN:
            time.sleep(0.2)
        self._recorder.write("races", version=version, shown=[shown.status, re.findall(r"racer_\d+_(\d)", shown.text)],
                             answers={racer: [(reply.status, reply.text) for reply in replies] for racer, replies in answers.items()})
        return any(first.status == 200 for first, _ in answers.values())

    def _show(self, version):
        return self._caller.call(self._random.choice(list(self._deployment.processes)), f"/v1/rules/{version}", self._deployment.tokens["reader"])

    def _race(self, version, racer):
        rule = IDLE_RULE.format(name=f"racer_{version}_{racer}")
        caller, replies = Caller(self._deployment), []
        time.sleep(self._random.choice((0, 0, self._random.uniform(0, 0.3))))
        while len(replies) < 2:
            sent = self._recorder.now()
            process, reply = self._post(version, rule, caller, base=version - 1)
            if reply.status in TRY_AGAIN:
                time.sleep(0.2)
                continue
            if reply.status == 200 and not replies:
                self._recorder.write("changes", version=version, sent=sent, process=process, status=200, reply=reply.text)
                self._workload.declare(version)
            replies.append(reply)
        return replies
