"""Shows that the check of a source by "arrival" can fail."""

import unittest
from typing import Any

from faultcheck.arrivals import check_arrivals
from faultcheck.shop import Broken


def given(*verdicts: str) -> list[dict[str, Any]]:
    return [{"verdict": each, "trigger": {"id": sale}} for sale, each in enumerate(verdicts)]


class ArrivalsTest(unittest.TestCase):
    def test_each_spoilt_log_is_caught_and_the_sound_one_is_not(self) -> None:
        sound = given("met", "broken", "undecided", "undecided")
        check_arrivals(sound, 4, [0, 1])
        for spoilt, complaint in [
            (given("met", "broken", "broken", "broken"), "sale 2 is broken"),
            (given("met", "broken", "met", "met"), "sale 3 is met"),
            (given("undecided", "broken", "met", "broken"), "sale 0 is undecided"),
            (sound[1:], "3 verdicts"),
            ([*sound[1:], sound[1]], "two verdicts"),
        ]:
            with self.assertRaisesRegex(Broken, complaint):
                check_arrivals(spoilt, 4, [0, 1])
