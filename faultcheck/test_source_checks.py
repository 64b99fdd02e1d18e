"""Shows that the checks of a cluster with sources can fail."""
import json

from test_checks import Spoiling


class SourceChecksTest(Spoiling):
    def post(self, status=200, **counts):
        self.streams["posts-r0"] = [{"records": 10, "status": status, "reply": json.dumps({"saved": 8, "repeated": 1, "late": 0, **counts})}]

    def end_openly(self, at):
        self.streams["phases"].insert(0, {"at": at, "phase": "open-ended"})

    def test_a_whole_post_is_a_repeat_only_under_a_key_that_was_sent_before(self) -> None:
        self.post(saved=0, repeated=10)
        repeat = {**self.streams["posts-r0"][0], "key": "k"}
        for earlier, caught in [("k", []), ("other", ["answers-as-documented"])]:
            self.streams["posts-r0"] = [{"status": 0, "key": earlier}, repeat]
            self.assert_caught(*caught)

    def test_a_post_that_is_accounted_for_passes(self):
        self.post()
        self.assert_caught()

    def test_an_event_that_was_in_time_is_called_late(self):
        self.post(late=1)
        self.assert_caught("no-seal-is-a-guess")

    def test_a_record_that_is_neither_saved_nor_repeated(self):
        self.post(saved=7)
        self.assert_caught("answers-as-documented")

    def test_a_bad_record_that_the_answer_does_not_count(self) -> None:
        self.post()
        self.streams["posts-r0"][0]["bad"] = 1
        self.assert_caught("answers-as-documented")

    def test_with_no_close_a_verdict_is_owed_only_if_it_was_due_by_the_end(self):
        due_at = self.owed[tuple(self.met[part] for part in ("rule", "node", "epoch", "index"))].due_at
        self.lines.remove(self.met)
        self.end_openly(due_at - 1)
        self.assert_caught()
        self.end_openly(due_at)
        self.assert_caught("no-verdict-missing")
