"""An operator who keeps asking for the stories of recent instances, at any process and all through the faults."""
import random
import threading
from urllib.parse import urlencode

from .logic import COMPARE
from .trace import Instance
from .web import Caller


def starts(rule, event):
    trigger = rule.trigger
    return (not isinstance(trigger, str) and trigger.name == event["type"]
            and all(COMPARE[sign](event[field], value) for field, sign, value in trigger.tests))


class Inquirer(threading.Thread):
    def __init__(self, ledgers, deployment, recorder, seed):
        super().__init__(daemon=True)
        self._ledgers, self._deployment, self._recorder = ledgers, deployment, recorder
        self._random, self._caller, self._rules = random.Random(seed), Caller(deployment), deployment.business.lasting_rules()
        self._stopping = threading.Event()

    def stop(self):
        self._stopping.set()

    def run(self):
        while not self._stopping.wait(0.2):
            if instances := self._recent_instances(self._random.choice(self._ledgers)):
                self._ask(self._random.choice(instances))

    def _recent_instances(self, ledger):
        saved = ledger.acknowledged
        if not saved:
            return []
        batch = ledger.sent[self._random.randrange(max(0, saved - 100), saved)]
        return [Instance(rule.name, ledger.node, batch["epoch"], index)
                for index, event in enumerate(batch["events"], batch["offset"]) for rule in self._rules if starts(rule, event)]

    def _ask(self, instance):
        process = self._random.choice(list(self._deployment.processes))
        reply = self._caller.call(process, f"/v1/explain?{urlencode(instance._asdict())}", self._deployment.tokens["reader"], timeout=10)
        story = reply.json() if reply.status == 200 else {}
        self._recorder.write("stories", instance=instance, process=process, status=reply.status, outcome=story.get("outcome"),
                             logged=(story.get("logged") or {}).get("verdict"), reply=reply.text[:2000])
