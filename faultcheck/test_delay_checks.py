"""Shows that the checks of time can fail. Batch n of every node is sent at n s, and acknowledged 0.2 s later."""
import json
from collections import defaultdict

import test_checks
from faultcheck.deadlines import Deadlines
from faultcheck.oracle import reigns
from faultcheck.rules import Business
from faultcheck.trace import Instance, Trace

KILL = {"fault": "kill a region leader", "began": 10, "at": 20, "takeover": True, "nodes": ["r0"], "partitions": []}


class DelayChecksTest(test_checks.Spoiling):
    """Each verdict comes as soon as it is owed, or else when all is over, until a test delays it."""

    def setUp(self):
        super().setUp()
        business, record = Business(test_checks.SHAPE["groups"]), self.record()
        trace = Trace(business.groups, {node: [entry["batch"] for entry in record.batches(node)] for node in business.nodes}, 0)
        deadlines = Deadlines(trace, record)
        self.heard_at = {instance: min(100, deadlines.owed_from(rule, end, instance, trigger, self.owed[instance].allowed))
                         for rule, start, end in reigns(record, business) for instance, trigger in trace.instances(rule, start)}
        self.streams["spells"] = [{"began": 25, "at": 55, "busy": 0.5}]

    def subscribe(self, name, at=None, delay=lambda at: at):
        arrivals = defaultdict(list)
        for line in self.lines:
            arrivals[delay(self.heard_at[Instance(*(line[field] for field in Instance._fields))])].append(json.dumps(line))
        self.streams[f"subscriber-{name}"] = [{"query": {}}, *({"at": at, "process": "p", "lines": arrivals[at]} for at in sorted(arrivals))]

    def one_heard(self, verdict, earliest, latest):
        return next(instance for instance, at in self.heard_at.items() if earliest < at < latest and self.owed[instance].allowed == (verdict,))

    def make_all_prompt(self):
        self.heard_at = {instance: min(at, max(0, self.owed[instance].provable_at + 0.3)) for instance, at in self.heard_at.items()}

    def test_a_right_record_passes(self):
        self.subscribe("loyal")
        self.assert_caught()

    def test_a_verdict_that_waits_for_the_close(self):
        self.heard_at[self.one_heard("met", 30, 40)] = 100
        self.assert_caught("on-time-again")

    def test_five_seconds_are_allowed_and_no_more(self):
        instance = self.one_heard("broken", 30, 45)
        self.heard_at[instance] += 4.9
        self.assert_caught()
        self.heard_at[instance] += 0.2
        self.assert_caught("on-time-again")

    def test_a_verdict_that_a_fault_held_up_is_owed_once_all_is_healthy(self):
        instance = self.one_heard("met", 10, 20)
        self.heard_at[instance] = 29
        self.assert_caught()
        self.heard_at[instance] = 31
        self.assert_caught("on-time-again")

    def test_an_undecided_that_waits_for_the_close(self):
        instance = self.one_heard("met", 10, 15)
        self.owed[instance] = self.owed[instance]._replace(allowed=("undecided",))
        next(line for line in self.lines if Instance(*(line[field] for field in Instance._fields)) == instance)["verdict"] = "undecided"
        self.heard_at[instance] = 100
        self.assert_caught("undecided-in-time")

    def test_a_verdict_that_is_late_while_one_leader_is_away(self):
        self.make_all_prompt()
        self.streams["faults"] = [KILL]
        self.assert_caught()
        instance = self.one_heard("met", 11, 14)
        self.heard_at[instance] += 6
        self.assert_caught("others-keep-coming")
        self.owed[instance] = self.owed[instance]._replace(spared=False)
        self.assert_caught("back-in-time")

    def test_a_verdict_that_misses_five_epochs(self):
        self.make_all_prompt()
        self.streams["timed"] = [{}]
        self.assert_caught()
        self.heard_at[self.one_heard("met", 11, 14)] += 0.3
        self.assert_caught("within-five-epochs")

    def test_a_follower_that_is_left_in_silence_while_all_is_healthy(self):
        self.subscribe("loyal", delay=lambda at: 40 if 30 < at < 40 else at)
        self.assert_caught("subscribers-keep-up")

    def test_a_notice_that_a_partition_is_away_while_all_is_healthy(self):
        for at, caught in [(29, ()), (31, ["subscribers-keep-up"])]:
            self.streams["subscriber-steady-0"] = [{"query": {}, "partial": True}, {"request": {"follow": "true"}, "status": 200},
                                                   {"at": at, "process": "p", "lines": ['{"status": 503, "partition": 0}']}]
            self.assert_caught(*caught)

    def test_the_programs_subscriber_stays_at_a_process_that_is_cut_off(self):
        self.make_all_prompt()
        self.streams["faults"] = [{**KILL, "began": 5, "at": 24}]
        self.subscribe("command", delay=lambda at: 14 if 5 < at < 14 else at)
        self.assert_caught()
        self.subscribe("command", delay=lambda at: 24 if 5 < at < 24 else at)
        self.assert_caught("subscribers-keep-up")
