"""For the scenario `growth`: versions 2 and 3 each add a node, version 4 retires the first of those, and version 5 an original one.

Version 2 also adds an optional field, which rules read from version 3 on. Version 3 adds a state.
"""
from .bound_logic import Compare, Match
from .logic import Atom, Count, Field, Group, Nodes, Not, Over, Rule, State
from .workload import Workload

ORIGINAL, ADDED_BY, RETIRED_BY = ("b0",), {"b1": 2, "b2": 3}, {"b1": 4, "b0": 5}
FIELD_ADDED_BY, STATE_ADDED_BY = 2, 3
WIRES_AN_EPOCH, DESKS = 6, 12


def declarations(version):
    return ("event wired(key: int, to: node, desk: int)\nevent credited(key: int)\nevent opened(desk: int)\nevent shut(desk: int)\n"
            f"event charged({'fee: int?, ' if version >= FIELD_ADDED_BY else ''}key: int)\n"
            + ("state staffed(desk) from opened to shut\n" if version >= STATE_ADDED_BY else ""))


def members(version):
    return [node for node in (*ORIGINAL, *ADDED_BY) if ADDED_BY.get(node, 1) <= version < RETIRED_BY.get(node, version + 1)]


def credited(place):
    return Atom("credited", place, ("key", "==", Field("key")))


def lasting_rules():
    """Their instances may name a node that their own version does not know."""
    yield Rule("credited_there", Atom("wired", "regions"), Over("eventually", (0, 12), credited(Field("to"))))


def changing_rules(nodes, version):
    everyone, branches = Group("all", tuple(nodes)), Group("branches", tuple(members(version)))
    yield Rule("any_wire_is_credited", Atom("wired", everyone), Over("eventually", (0, 10), credited(Field("to"))))
    yield Rule("credited_once", Atom("wired", "regions"), Count((0, 15), credited(everyone), "==", 1))
    yield Rule("not_credited_at_a_branch", Atom("wired", "settlement"), Over("always", (0, 8), Not(credited(branches))))
    yield Rule("wired_first", Atom("credited", branches), Over("once", (0, 9), Atom("wired", everyone, ("key", "==", Field("key")))))
    yield Rule("few_credit_at_once", "epoch", Nodes(Atom("credited", everyone), "<=", 3))
    if version > FIELD_ADDED_BY:
        charged = Match("charged", "t.to", ("key", "t.key"), Compare("fee", ">", 0))
        yield Rule(f"fee_is_charged_{version}", Atom("wired", "regions"), Over("eventually", (0, 5), charged))
    if version >= STATE_ADDED_BY:
        staffed = State("staffed", "opened", "shut", Field("to"), "desk", Field("desk"), added_by=STATE_ADDED_BY)
        yield Rule(f"desk_is_staffed_{version}", Atom("wired", "regions"), Over("always", (0, 3), staffed))


class GrowingWorkload(Workload):
    """Every branch has events from the first epoch on, and after it is retired. Events name it only once it has been added."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._named = [*self._batches, *ORIGINAL]
        self._batches.update({node: [] for node in (*ORIGINAL, *ADDED_BY)})

    def declare(self, version):
        self._named += [node for node, added_by in ADDED_BY.items() if added_by == version]

    def _next_epoch(self):
        r, nodes = self._random, list(self._batches)
        for _ in range(WIRES_AN_EPOCH):
            key, to = r.randrange(3) if self._chance(0.03) else r.getrandbits(62), r.choice(self._named)
            self._plan(r.choice(nodes), 0, "wired", key=key, to=to, desk=r.randrange(DESKS))
            self._plan(to, r.randrange(7), "charged", key=key, **({"fee": r.randrange(4)} if self._chance(0.8) else {}))
            self._plan(r.choice(nodes), 0, r.choice(("opened", "shut")), desk=r.randrange(DESKS))
            for _ in range(r.choice((0, 2, *[1] * 8))):
                self._plan(r.choice(nodes) if self._chance(0.2) else to, r.randrange(14), "credited", key=key)
        super()._next_epoch()
