"""An operator who keeps changing the rules, whatever is failing meanwhile."""
import json
import random
import threading
import time

from .ledger import TRY_AGAIN
from .web import Caller

RIVAL_RULE = "\nrule rival on epoch expect alarm at all\n"


class Amender(threading.Thread):
    def __init__(self, deployment, workload, recorder, seed):
        super().__init__(daemon=True)
        self._deployment, self._recorder, self._random = deployment, recorder, random.Random(seed)
        self._caller, self._stopping = Caller(deployment), threading.Event()
        self._workload, self.asking = workload, threading.Event()  # set as each change is first sent

    def stop(self):
        """It first sees a change that it has begun through to an answer."""
        self._stopping.set()

    def run(self):
        version = 1
        while not self._stopping.wait(self._random.uniform(3, 9)) and self._change_to(version + 1):
            version += 1
            if self._deployment.business.orders:
                self._try_rival(version)

    def _post(self, version, addition="", **fields):
        business, process = self._deployment.business, self._random.choice(list(self._deployment.processes))
        files = [{"name": "rules.obl", "text": business.text(version) + addition}]
        body = json.dumps({"topology": business.topology(version), "files": files, **fields})
        return process, self._caller.call(process, "/v1/rules", self._deployment.tokens["operator"], body.encode(), timeout=10)

    def _change_to(self, version):
        self.asking.set()
        while True:
            process, reply = self._post(version, base=version - 1)
            self._recorder.write("changes", version=version, process=process, status=reply.status, reply=reply.text)
            if reply.status == 200:
                self._workload.declare(version)
            if reply.status not in TRY_AGAIN:
                return reply.status == 200
            time.sleep(0.2)

    def _try_rival(self, version):
        """Another operator's change, which must have no effect: it starts from the version before, or is a dry run."""
        dry_run = self._random.random() < 0.5
        process, reply = self._post(version, RIVAL_RULE, base=version if dry_run else version - 1, dry_run=dry_run)
        self._recorder.write("rivals", version=version, dry_run=dry_run, process=process, status=reply.status, reply=reply.text)
