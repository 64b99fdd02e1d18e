"""The checks of lanes fail when they should."""

import json

from test_checks import Spoiling


class LanesTest(Spoiling):
    def ask(self, status: int, told: str, log: str) -> None:
        reply = json.dumps({"lanes": told})
        self.streams["lanes"] = [{"lanes": "2", "status": status, "reply": reply}]
        (self.folder / "logs").mkdir()
        (self.folder / "logs" / "log-0.log").write_text(log)

    def test_lanes_that_start_pass(self) -> None:
        self.ask(200, "2", "Starting a lane as 9")
        self.assert_caught()

    def test_no_lane_starts(self) -> None:
        self.ask(200, "2", "")
        self.assert_caught("lanes-start")

    def test_the_answer_has_another_number(self) -> None:
        self.ask(200, "auto", "Starting a lane as 9")
        self.assert_caught("answers-as-documented")
