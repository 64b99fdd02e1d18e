"""Shows that the checks can fail: a right record passes, and each way of spoiling it is caught by name.

Run with: python3 -m unittest discover faultcheck
"""
import json
import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace

from faultcheck.checks import check, declarations, declared_fields
from faultcheck.kafka import PROPERTIES
from faultcheck.oracle import Oracle
from faultcheck.record import Record
from faultcheck.rules import Business
from faultcheck.trace import Instance, position_after
from faultcheck.workload import Workload, topology

SHAPE = topology(4)


class Spoiling(unittest.TestCase):
    """A right record, for a test to spoil."""

    def setUp(self):
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        self.folder, workload = Path(scratch.name), Workload(SHAPE["groups"], seed=1, rate=200)
        self.streams = {"phases": [{"at": 99, "phase": "settled"}]}
        for node in SHAPE["nodes"]:
            batches = [workload.batch(node, number) for number in range(60)]
            self.streams[f"batches-{node}"] = [{"at": n, "due": n, "batch": batch} for n, batch in enumerate(batches)]
            self.streams[f"exchanges-{node}"] = [self.exchange("send", n + 0.1, position_after(b), first=(b["epoch"], b["offset"]))
                                                 for n, b in enumerate(batches)]
        self.owed = Oracle(Business(SHAPE["groups"]), self.record()).judge()
        declared = declarations(Business(SHAPE["groups"]).text(1))
        triggers = {(node, entry["batch"]["epoch"], index): declared_fields(event, declared)
                    for node in SHAPE["nodes"] for entry in self.streams[f"batches-{node}"]
                    for index, event in enumerate(entry["batch"]["events"], entry["batch"]["offset"])}
        self.lines = [{**instance._asdict(), "verdict": owed.allowed[0], "version": 1, "trigger": triggers.get(instance[1:])}
                      for instance, owed in self.owed.items()]
        self.met = next(line for line in self.lines if line["verdict"] == "met")

    def exchange(self, kind, began, position, status=200, first=(0, 0)):
        return {"at": began + 0.1, "began": began, "kind": kind, "status": status, "first": first, "end": position,
                "reply": json.dumps({"epoch": position[0], "offset": position[1]})}

    def record(self):
        for stream, entries in self.streams.items():
            (self.folder / f"{stream}.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in entries))
        return Record(self.folder)

    def subscribe(self, name, at=100):
        self.streams[f"subscriber-{name}"] = [{"query": {}}, {"at": at, "process": "p", "lines": [*map(json.dumps, self.lines)]}]

    def assert_caught(self, *names, at=100):
        self.subscribe("last", at)
        deployment = SimpleNamespace(seats=SHAPE["nodes"], folder=self.folder, retention=6000, tokens={}, digest_secret="00c0ffee00c0ffee", business=Business(SHAPE["groups"]),
                                     partition_of=dict.fromkeys(SHAPE["nodes"], 0), partitions=[["log-0"]])
        self.assertEqual(set(check(deployment, self.record(), self.owed)[0].by_check), set(names))


class ChecksTest(Spoiling):
    def test_a_right_record_passes(self):
        self.assert_caught()

    def test_a_secret_in_a_log(self) -> None:
        (self.folder / "logs").mkdir()
        for name, text in [("a.log", "the settings are 00c0ffee00c0ffee"), ("a.kafka", PROPERTIES)]:
            log = self.folder / "logs" / name
            log.write_text(text)
            self.assert_caught("secrets-stay-out-of-logs")
            log.unlink()

    def test_a_missing_verdict(self):
        self.lines.remove(self.met)
        self.assert_caught("no-verdict-missing")

    def test_a_repeated_verdict(self):
        self.lines.append(self.met)
        self.assert_caught("no-verdict-twice")

    def test_a_verdict_for_no_instance(self):
        self.lines.append({**self.met, "index": 999})
        self.assert_caught("no-verdict-unasked")

    def test_a_reversed_verdict(self):
        self.subscribe("first")
        self.met["verdict"] = "broken"
        self.assert_caught("never-reversed", "verdicts-are-right")

    def test_a_right_verdict_before_its_proof(self):
        self.assert_caught("never-guessed", at=30)

    def test_a_verdict_under_the_wrong_version(self):
        self.met["version"] = 2
        self.assert_caught("verdicts-name-their-version")

    def test_a_story_with_the_wrong_outcome(self):
        instance = [self.met[field] for field in ("rule", "node", "epoch", "index")]
        self.streams["stories"] = [{"at": 100, "instance": instance, "outcome": "broken", "logged": "met"}]
        self.assert_caught("stories-are-right")

    def test_a_change_of_rules_that_overwrites_another(self):
        self.streams["rivals"] = [{"dry_run": False, "status": 200}]
        self.assert_caught("rules-change-once")

    def test_only_an_instance_with_no_deadline_that_a_change_overtook_may_be_undecided(self):
        self.streams["changes"] = [{"version": 2, "status": 200, "reply": json.dumps({"version": 2, "start": 20})}]
        business = Business(SHAPE["groups"], orders=2000)
        workload = business.workload(seed=1, rate=40)
        for node in SHAPE["nodes"]:
            self.streams[f"batches-{node}"] = [{"at": n, "due": n, "batch": workload.batch(node, n)} for n in range(60)]
        owed = Oracle(business, self.record()).judge()
        either = {instance for instance, o in owed.items() if len(set(o.allowed)) > 1}
        self.assertTrue(either)
        self.assertLessEqual({i.rule for i in either}, {"crew_ships_some_day", "crew_runs_some_day", "crew_never_runs_twice"})
        self.assertTrue(all(i.epoch < 20 for i in either))
        self.assertTrue(any(i.rule == "crew_ships_some_day" and i.epoch < 20 and i not in either for i in owed))

    def test_a_new_state_that_begins_in_an_epoch_that_was_wholly_or_partly_saved_before_the_change(self) -> None:
        saved = sorted((x["at"], x["end"]) for node in SHAPE["nodes"] for x in self.streams[f"exchanges-{node}"])
        for epoch in range(0, 40, 4):
            begun_at = next(at for at, end in saved if end > (epoch, 0))
            reply = json.dumps({"version": 2, "start": 999, "states_from": epoch})
            for later, caught in [(-0.01, []), (0.01, ["verdicts-are-right"])]:
                self.streams["changes"] = [{"version": 2, "status": 200, "reply": reply, "asked_at": begun_at + later}]
                self.assert_caught(*caught)

    def test_a_subscription_that_outlives_its_token(self):
        self.streams["revocations"] = [{"status": 200, "cut": False, "then": 401}]
        self.assert_caught("only-those-who-belong")

    def test_a_subscription_that_outlives_its_token_by_over_a_second(self):
        self.streams["revocations"] = [{"status": 200, "cut": True, "then": 401, "lasted": 1.1}]
        self.assert_caught("revoked-in-a-second")

    def judge_after_change(self, **fields):
        """Version 2 has rules of its own from epoch 20, and version 3 changes them at epoch 40."""
        self.streams["changes"] = [{"version": 2, "status": 200, "reply": '{"version": 2, "start": 20}'},
                                   {"version": 3, "status": 200, "reply": '{"version": 3, "start": 40}', **fields}]
        return Oracle(Business(SHAPE["groups"]), self.record()).judge()

    def test_a_change_excuses_no_undecided_unless_it_asks_to_abandon(self):
        self.assertFalse([instance for instance, o in self.judge_after_change().items() if len(o.allowed) > 1])
        owed = self.judge_after_change(abandon=["changing_deadline"], asked_at=35)
        self.assertEqual({instance for instance, o in owed.items() if len(o.allowed) > 1},
                         {instance for instance in owed if instance.rule == "changing_deadline" and instance.epoch < 40})

    def test_an_instance_that_is_given_up_before_the_operator_asks(self):
        self.streams["changes"] = [{"version": 2, "status": 200, "reply": '{"version": 2, "start": 999}',
                                    "abandon": [self.met["rule"]], "asked_at": 99}]
        instance = Instance(*(self.met[field] for field in Instance._fields))
        self.owed[instance] = self.owed[instance]._replace(allowed=("met", "undecided"))
        self.met["verdict"] = "undecided"
        self.assert_caught()
        self.streams["changes"][0]["asked_at"] = 101
        self.assert_caught("verdicts-are-right")

    def test_a_rule_of_on_start_is_owed_a_verdict_though_its_version_begins_after_the_close(self):
        self.streams["changes"] = [{"version": 2, "status": 200, "reply": '{"version": 2, "start": 999}'}]
        business = Business(SHAPE["groups"], orders=10)
        self.assertEqual(Oracle(business, self.record()).judge()[Instance("crew_starts_calm", None, 999, None)].allowed, ("undecided",))

    def test_a_lost_event_of_an_epoch_that_the_log_knows(self):
        instance = Instance(*(self.met[field] for field in Instance._fields))
        self.owed[instance] = self.owed[instance]._replace(allowed=("met", "undecided", None))
        self.lines.remove(self.met)
        self.assert_caught("no-verdict-missing")

    def test_only_a_follower_may_be_told_that_a_partition_is_away(self):
        for request, caught in [({"follow": "true"}, ()), ({}, ["cursors-work-anywhere"])]:
            self.streams["subscriber-told"] = [{"query": {}, "partial": True}, {"request": request, "status": 200},
                                               {"at": 100, "process": "p", "lines": ['{"status": 503, "partition": 1}']}]
            self.assert_caught(*caught)

    def test_an_error_in_a_followed_read_that_names_no_partition(self):
        self.streams["subscriber-told"] = [{"query": {}, "partial": True}, {"request": {"follow": "true"}, "status": 200},
                                           {"at": 100, "process": "p", "lines": ['{"status": 503}']}]
        self.assert_caught("cursors-work-anywhere")

    def test_evidence_of_another_event(self):
        broken = next(line for line in self.lines if line["verdict"] == "broken" and line["node"])
        self.streams["subscriber-filtered"] = [{"query": {}, "partial": True},
                                               {"at": 100, "process": "p", "lines": [json.dumps({**broken, "trigger": {"type": "hold"}})]}]
        self.assert_caught("evidence-is-true")

    def test_evidence_has_every_declared_field_and_no_payload(self):
        broken = next(line for line in self.lines if line["verdict"] == "broken" and line["node"] and line["trigger"]["type"] == "hold")
        for event in (event for entry in self.streams[f"batches-{broken['node']}"] for event in entry["batch"]["events"]):
            event["n"] = 0
        for trigger in (broken["trigger"], {name: value for name, value in broken["trigger"].items() if name != "amount"},
                        {**broken["trigger"], "undeclared": None}):
            self.streams["subscriber-filtered"] = [{"query": {}, "partial": True},
                                                   {"at": 100, "process": "p", "lines": [json.dumps({**broken, "trigger": trigger})]}]
            self.assert_caught(*([] if trigger is broken["trigger"] else ["evidence-is-true"]))

    def test_evidence_must_show_an_absent_field_as_null(self) -> None:
        declared = declarations("event charged(fee: int?, key: int)")
        self.assertEqual(declared_fields({"type": "charged", "key": 1}, declared), {"type": "charged", "fee": None, "key": 1})

    def test_a_race_for_a_version_has_one_winner_who_is_told_so_again(self):
        won, lost = [200, '{"version": 2}'], [409, "{}"]
        for answers, caught in [([[won, won], [lost, lost]], ()), ([[won, won], [won, won]], ["rules-change-once"]),
                                ([[won, lost], [lost, lost]], ["rules-change-once"]), ([[lost, lost], [won, won]], ["rules-change-once"])]:
            self.streams["races"] = [{"shown": [200, ["0"]], "answers": dict(enumerate(answers))}]
            self.assert_caught(*caught)

    def log(self, line):
        (self.folder / "logs").mkdir(exist_ok=True)
        (self.folder / "logs" / "r0.log").write_text(f"12:00:00 INFO started\n{line}\n")

    def test_a_monitor_that_throws(self):
        self.log("12:00:01 ERROR the monitor of r0 failed")
        self.assert_caught("no-monitor-fails")

    def test_a_thread_of_a_closing_replica_may_die_only_of_a_bad_disk(self) -> None:
        self.log("12:00:01 INFO journal-0 is stopping, and its thread appender has ended: java.lang.IllegalStateException")
        self.assert_caught("no-monitor-fails")
        self.streams["faults"] = [{"fault": "a disk is full", "takeover": False}]
        self.assert_caught()

    def test_a_restore_excuses_an_error_but_no_defect(self):
        self.streams["faults"] = [{"fault": "the log is restored", "takeover": False}]
        self.log("12:00:01 ERROR r0 is ahead of the log")
        self.assert_caught()
        self.log("java.lang.NullPointerException")
        self.assert_caught("no-monitor-fails")

    def test_a_position_that_goes_back(self):
        self.streams["exchanges-r0"].append(self.exchange("position", 70, (3, 0)))
        self.assert_caught("position-never-goes-back")

    def test_an_intruder_who_gets_in(self):
        self.streams["exchanges-r0"].append(self.exchange("forbidden", 70, (999, 0)))
        self.assert_caught("only-those-who-belong", "only-what-was-sent-is-saved")
