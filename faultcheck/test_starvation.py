"""The checks of overload fail when they should."""

import unittest
from types import SimpleNamespace

from faultcheck.checks import Violations
from faultcheck.starvation import check_starvations


def broken(term_after: int, causes: list[str]) -> list[str]:
    starvation = {"before": {"r0": 1}, "after": {"r0": term_after}, "causes": causes}
    violations = Violations()
    check_starvations(SimpleNamespace(read=lambda _: [starvation]), violations)
    return list(violations.by_check)


class StarvationTest(unittest.TestCase):
    def test_lateness_that_is_explained_breaks_nothing(self) -> None:
        self.assertEqual(broken(1, ["behind", "short_of_cores"]), [])

    def test_an_election_is_found(self) -> None:
        self.assertEqual(broken(2, []), ["leaders-stay"])

    def test_lateness_with_no_cause_is_found(self) -> None:
        self.assertEqual(broken(1, ["behind"]), ["overload-is-named"])
