"""An operator who keeps changing the rules, whatever is failing meanwhile."""
import json
import random
import threading
import time

from .ledger import TRY_AGAIN
from .rules import rules_text
from .web import Caller


class Amender(threading.Thread):
    def __init__(self, deployment, recorder, seed):
        super().__init__(daemon=True)
        self._deployment, self._recorder, self._random = deployment, recorder, random.Random(seed)
        self._caller, self._stopping = Caller(deployment), threading.Event()

    def stop(self):
        """It first sees a change that it has begun through to an answer."""
        self._stopping.set()

    def run(self):
        version = 1
        while not self._stopping.wait(self._random.uniform(3, 9)) and self._change_to(version + 1):
            version += 1

    def _change_to(self, version):
        topology = {"nodes": list(self._deployment.seats), "groups": self._deployment.groups}
        files = [{"name": "rules.obl", "text": rules_text(version, self._deployment.logins)}]
        body = json.dumps({"base": version - 1, "topology": topology, "files": files})
        while True:
            process = self._random.choice(list(self._deployment.processes))
            reply = self._caller.call(process, "/v1/rules", self._deployment.tokens["operator"], body.encode(), timeout=10)
            self._recorder.write("changes", version=version, process=process, status=reply.status, reply=reply.text)
            if reply.status not in TRY_AGAIN:
                return reply.status == 200
            time.sleep(0.2)
