"""Shows that the checks of attacks can fail: a right record passes, and each way of spoiling it is caught by name."""
import json
import random
import unittest

import test_checks
from faultcheck.attacks import ANSWERED, ASKED, keyed, seal
from faultcheck.logic import Above, Atom, ByKey, Eventually, Over, Rule
from faultcheck.oracle import Owed
from faultcheck.trace import Instance, Trace, View

ATTACK = {"began": 0, "ended": 200, "canaries": ["canary"], "unrefused": ["r1"], "load": 1, "cores": 2}
EXCESS = {"kind": "excess", "at": 70, "began": 70, "status": 413, "limit": "max_epoch_mib", "position": [7, 2]}
REFUSAL = {"limit": "max_epoch_mib", "epoch": 7, "offset": 2, "detail": "over the limit max_epoch_mib"}


class AttackChecksTest(test_checks.Spoiling):
    def setUp(self):
        super().setUp()
        self.streams["attacks"] = [ATTACK]
        self.owe("canary", 99.8, 99.8, 99.8)

    def owe(self, rule, *dues, verdict="met", allowed=("met",)):
        """Instances that fall due at these times. Every verdict arrives at 100 s."""
        for due in dues:
            instance = Instance(rule, "r1", len(self.lines), 0)
            self.owed[instance] = Owed(allowed, 0, due, True)
            self.lines.append({**instance._asdict(), "verdict": verdict, "version": 1})

    def name_costly(self, rule):
        self.streams["statuses"] = [{"status": {"nodes": [{"name": "r0", "costly": {rule: 9}, "waiting": {"canary": 1}}]}}]

    def test_a_right_record_passes(self):
        self.streams["exchanges-r0"].append({**EXCESS, "reply": json.dumps(REFUSAL)})
        self.streams["removals"] = [{"at": 95, "rule": "costly"}]
        self.owe("costly", 50, verdict="undecided", allowed=("met", "undecided"))
        self.name_costly("costly")
        self.assert_caught()

    def test_a_canary_that_is_a_little_late_for_a_while(self):
        self.owe("canary", 99.3, 99.3, 99.3, 99.3)
        self.assert_caught("canary-stays-on-time")

    def test_one_canary_that_is_very_late(self):
        self.owe("canary", 96)
        self.assert_caught("canary-stays-on-time")

    def test_a_canary_with_no_instances(self):
        self.streams["attacks"] = [{**ATTACK, "canaries": ["neighbour"]}]
        self.assert_caught("canary-stays-on-time")

    def test_a_process_that_dies(self):
        self.streams["deaths"] = [{"process": "log-0", "exit": 3}]
        self.assert_caught("no-process-dies")

    def test_an_excess_that_is_saved(self):
        self.streams["exchanges-r0"].append({**self.exchange("excess", 70, (999, 0)), "limit": "max_epoch_mib"})
        self.assert_caught("answers-as-documented", "only-what-was-sent-is-saved")

    def test_a_refusal_that_names_no_limit(self):
        self.streams["exchanges-r0"].append({**EXCESS, "reply": json.dumps({**REFUSAL, "limit": None})})
        self.assert_caught("refusals-name-their-limit")

    def test_a_bystander_who_is_refused(self):
        self.streams["exchanges-r1"].append({"kind": "send", "at": 70, "status": 429, "reply": '{"detail": "no room"}'})
        self.assert_caught("bystanders-are-not-refused")

    def test_unbounded_evidence(self):
        self.met["reason"] = "x" * 10_000
        self.assert_caught("evidence-is-bounded")

    def test_a_late_rule_that_is_not_named(self):
        self.streams["removals"] = [{"at": 95, "rule": "costly"}]
        self.owe("costly", 50)
        self.assert_caught("costly-rules-are-named")

    def test_a_rule_that_is_given_up_though_it_was_not_named(self):
        self.streams["removals"] = [{"at": 95, "rule": "costly"}]
        self.owe("costly", 94, verdict="undecided", allowed=("met", "undecided"))
        self.assert_caught("costly-rules-are-named")

    def test_but_not_one_whose_instances_were_not_due_yet(self):
        self.streams["removals"] = [{"at": 95, "rule": "costly"}]
        self.owe("costly", 96, verdict="undecided", allowed=("met", "undecided"))
        self.assert_caught()

    def test_an_innocent_rule_that_is_named(self):
        self.streams["removals"] = [{"at": 95, "rule": "costly"}]
        self.name_costly("canary")
        self.assert_caught("costly-rules-are-named")

    def test_a_removal_that_frees_nothing(self):
        self.streams["removals"] = [{"at": 60, "rule": "costly"}]
        self.owe("costly", 55)
        self.assert_caught("removal-frees-the-nodes")

    def test_a_healthy_node_that_is_said_to_be_behind(self):
        self.streams["leaps"] = [{"node": "r0", "status": {"nodes": [{"name": "r1", "behind_epochs": 30_000}]}}]
        self.assert_caught("one-clock-holds-up-nobody")

    def test_a_change_that_waits_for_the_leap(self):
        self.streams["changes"] = [{"version": 2, "status": 200, "reply": '{"version": 2, "start": 30000}', "canary_epoch": 60}]
        self.assert_caught("one-clock-holds-up-nobody")

    def test_a_rule_that_passes_check_and_is_refused(self):
        self.streams["proposals"] = [{"exit": 0, "status": 400}]
        self.assert_caught("check-agrees-with-the-cluster")

    def test_a_client_who_is_locked_out(self):
        self.streams["newcomers"] = [{"status": 0}]
        self.assert_caught("strangers-lock-nobody-out")

    def test_a_refusal_in_html(self):
        self.streams["strangers"] = [{"process": "r1", "answers": [{"status": 400, "problem": False}]}]
        self.assert_caught("answers-as-documented")

    def test_a_cursor_of_an_undone_history_that_is_taken(self):
        self.streams["undone-cursors"] = [{"status": 200}]
        self.assert_caught("undone-cursors-are-refused")

    def test_a_good_cursor_that_is_refused_in_the_last_line(self):
        self.lines.append({"title": "Gone", "status": 410})
        self.assert_caught("cursors-work-anywhere")

    def test_a_file_that_others_can_read(self):
        self.streams["modes"] = [{"path": "journal", "mode": 0o640}]
        self.assert_caught("data-is-private")


class ShortcutsTest(unittest.TestCase):
    def test_they_give_what_the_plain_formulas_give(self):
        r = random.Random(1)
        batches = {node: [seal(node, epoch, end="gap" if r.random() < 0.03 else "seal",
                               events=[{**event, "n": r.randrange(9)} for event in keyed(kind, r.sample(range(5), r.randrange(4)))])
                          for epoch in range(40)] for node, kind in (("r0", "ask"), ("s0", "answer"))}
        view = View(Trace({}, batches, 0), {node: range(40) for node in batches})
        above, soon = Above("answer", "s0"), Over("always", (0, 1), ANSWERED)
        for short, plain in [(Eventually((3, 500), ANSWERED), Over("eventually", (3, 500), ANSWERED)), (ByKey(soon), soon),
                             (above, Atom("answer", "s0", *above.tests))]:
            short, plain = Rule("short", ASKED, short), Rule("plain", ASKED, plain)
            for instance, trigger in view.trace.instances(plain, 0):
                self.assertEqual(view.judge(short, instance, trigger), view.judge(plain, instance, trigger))
