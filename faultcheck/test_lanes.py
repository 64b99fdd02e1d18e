"""The checks of lanes fail when they should."""

import json

from test_checks import Spoiling

FIRST, SECOND = "Starting a lane as router 1 of 2\n", "Starting a lane as router 2 of 2\n"


class LanesTest(Spoiling):
    def ask(self, status: int, told: str, log: str) -> None:
        reply = json.dumps({"lanes": told})
        self.streams["lanes"] = [{"lanes": "2", "status": status, "reply": reply}]
        (self.folder / "logs").mkdir()
        (self.folder / "logs" / "log-0.log").write_text(log)

    def test_lanes_that_start_pass(self) -> None:
        self.ask(200, "2", FIRST + SECOND)
        self.assert_caught()

    def test_no_lane_starts(self) -> None:
        self.ask(200, "2", "")
        self.assert_caught("lanes-start")

    def test_only_one_of_two_starts_however_often(self) -> None:
        self.ask(200, "2", FIRST + FIRST + "Starting a lane as router 1 of 1")
        self.assert_caught("lanes-start")

    def test_the_answer_has_another_number(self) -> None:
        self.ask(200, "auto", FIRST + SECOND)
        self.assert_caught("answers-as-documented")
