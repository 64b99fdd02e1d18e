"""Shows that the check of reasons passes true ones, and catches each kind of false one."""
import unittest

from faultcheck.attacks import seal
from faultcheck.logic import Atom
from faultcheck.reasons import Values, Witness, reads
from faultcheck.trace import EpochView, Trace
from test_checks import SHAPE, Spoiling


class ReasonsTest(Spoiling):
    def setUp(self) -> None:
        """Finds a hold whose only capture comes some epochs later, at a node with no gap."""
        super().setUp()
        captures: dict[str, list[int]] = {}
        for node in SHAPE["groups"]["settlement"]:
            for batch in (entry["batch"] for entry in self.streams[f"batches-{node}"]):
                for event in batch["events"]:
                    if event["type"] == "capture":
                        captures.setdefault(event["id"].lower(), []).append(batch["epoch"])
        self.line = next(
            line
            for line in self.lines
            if line["rule"] == "settled"
            and captures.get(line["trigger"]["id"]) == [line["epoch"] + 5]
        )

    def test_true_reasons_pass(self) -> None:
        at = self.line["trigger"]["settle"]
        self.line["reason"] = f"capture at {at} +5; no capture up to +4; no capture from +6"
        self.assert_caught()

    def test_false_reasons_are_caught(self) -> None:
        for reason in (
            "no capture",
            "no capture up to +5",
            "capture at +5, +6",
            "capture at r0 +5",
            "capture unknown at +4",
            "no posted",
            f"{self.line['trigger']['settle']} has a gap or is closed",
        ):
            with self.subTest(reason):
                self.line["reason"] = reason
                self.assert_caught("reasons-are-true")


class WitnessTest(unittest.TestCase):
    def test_an_atom_may_ask_for_one_of_a_list(self) -> None:
        batch = seal("n", 0, events=[{"type": "begun", "tag": "a"}])
        values = Values(EpochView(Trace({}, {"n": [batch]}, 0)))
        for tags, false in (["a", "b"], ["no begun"]), (["b", "c"], []):
            read = list(reads(Atom("begun", "n", ("tag", "in", tags))))
            self.assertEqual(Witness(values, read, 0, None).false_parts("no begun"), false)
