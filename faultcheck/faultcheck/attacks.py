"""What hostile ledgers send and hostile operators write. All of it is legal, or else must be refused.

Ordinary payments go on meanwhile. Attacks come from r0 and s0. The rule `canary` needs only r1 and s1, and `neighbour` only r0 and s0.
"""
import itertools
from dataclasses import dataclass

from .ledger import MOST_WEIGHT_A_REQUEST, Excess
from .logic import Above, Atom, ByKey, Count, Eventually, Field, Join, Not, Over, Rule
from .rules import Business, same
from .workload import Workload

TEXTS = 8
DECLARATIONS = f"""
event ping(key: int)
event pong(key: int)
event ask(key: int, n: int)
event answer(key: int, n: int)
event fan(key: int)
event filler(key: int)
event never(key: int)
event word(text: text)
event echo(text: text)
event document(key: int, {", ".join(f"t{i}: text" for i in range(TEXTS))})
"""
ASKED, ANSWERED = Atom("ask", "r0"), Atom("answer", "s0", same("key"))
A_DAY = 864_000


def canary(name, pinger, ponger):
    return Rule(name, Atom("ping", pinger), Eventually((0, 2), Atom("pong", ponger, same("key"))))


def keyed(kind, keys):
    return [{"type": kind, "key": key, "n": 0} for key in keys]


def parts(node, epoch, events, offset=0, size=MOST_WEIGHT_A_REQUEST):
    return [{"node": node, "epoch": epoch, "offset": offset + at, "end": "more", "events": events[at:at + size]}
            for at in range(0, len(events), size)]


def seal(node, epoch, offset=0, **fields):
    return {"node": node, "epoch": epoch, "offset": offset, "end": "seal", "events": [], **fields}


class Attack:
    """The default limits are for a heap of 2,300 MiB, so they shrink with the heap."""
    heap_mib, first_epoch, epochs = 768, 0, 0
    canaries = ("canary", "neighbour")
    may_be_refused = ()  # the nodes whose ledgers may be told 429

    def limits(self):
        defaults = {"max_epoch_events": 500_000, "max_epoch_mib": 64, "max_epoch_instances": 4_000_000}
        return {name: limit * self.heap_mib // 2300 for name, limit in defaults.items()}

    def rules(self):
        return []

    def changing_rules(self, version):
        return [canary("added", "r1", "s1")] if version > 1 else []

    def events(self, node, n):
        """What the node adds to the attack's nth epoch."""
        return []


class HugeEpochs(Attack):
    epochs, canaries, may_be_refused = 200, ("canary",), ("r0", "s0")
    FANS = 20

    def rules(self):
        return [Rule("answered", ASKED, Eventually((0, 10), ANSWERED)),
                *(Rule(f"fan_{i}", Atom("fan", "r0"), ByKey(Eventually((0, i), ANSWERED))) for i in range(self.FANS))]

    def full_of_events(self, kind, node, epoch, events):
        """An epoch of just as many events as are allowed, and then one more."""
        limit = self.limits()["max_epoch_events"]
        events = events + keyed(kind, range(limit - len(events)))
        return [*parts(node, epoch, events), Excess("max_epoch_events", parts(node, epoch, keyed("filler", [0]), limit)),
                seal(node, epoch, limit)]

    def full_of_instances(self, node, epoch, events):
        fans = self.limits()["max_epoch_instances"] // self.FANS
        events = events + keyed("fan", (n % 50 for n in range(fans // 3)))
        return [*parts(node, epoch, events), Excess("max_epoch_instances", parts(node, epoch, keyed("fan", [0] * fans), len(events))),
                seal(node, epoch, len(events))]

    def events(self, node, n):
        return keyed("answer", range(49)) if node == "s0" else []


class HugeTexts(Attack):
    canaries, may_be_refused = ("canary",), ("r0", "s0")

    def rules(self):
        document = Atom("document", "r0")
        return [*(Rule(f"filed_{i}", document, Eventually((0, i % 3), ANSWERED)) for i in range(250)),
                *(Rule(f"echoed_{i}", document, Eventually((0, 30), Atom("echo", "s0", ("text", "==", Field(f"t{i}"))))) for i in range(TEXTS))]

    def full_of_text(self, random, node, epoch, events):
        """Two documents fit in an epoch, and a third does not."""
        documents = [{"type": "document", "key": key, **{f"t{i}": random.randbytes(500_000).hex() for i in range(TEXTS)}} for key in range(3)]
        self.text, offset = documents[0]["t0"], len(events)
        return [*parts(node, epoch, events), *parts(node, epoch, documents[:2], offset, size=1),
                Excess("max_epoch_mib", parts(node, epoch, documents[2:], offset + 2)), seal(node, epoch, offset + 2)]

    def echo(self, node, epoch, events):
        return [{**seal(node, epoch), "events": [*events, {"type": "echo", "text": self.text}]}]


class Leap(Attack):
    canaries, may_be_refused = ("canary",), ("r0",)
    LEAP = 30_000

    def leap(self, node, epoch, events):
        """First too far, and then nearly an hour. The last batch is never due, and serves to close the node."""
        too_far = [seal(node, start, through=start + 99_999) for start in range(epoch, epoch + 1_200_000, 100_000)]
        return [Excess("max_lead_epochs", too_far), seal(node, epoch, events=events, through=epoch + self.LEAP),
                seal(node, epoch + self.LEAP + 1)]


class SilentLedger(Attack):
    heap_mib, epochs, canaries = 384, 400, ("canary",)
    EACH = 1500

    def rules(self):
        return [Rule("answered", ASKED, Eventually((0, 3), ANSWERED))]

    def events(self, node, n):
        keys = range(n * self.EACH, (n + 1) * self.EACH)
        return keyed("ask", keys) if node == "r0" else keyed("answer", (key for key in keys if key % 97)) if node == "s0" else []


class LongDeadlines(Attack):
    """Nothing is answered until all has been asked, which is several times what there is room for."""
    heap_mib, epochs, canaries, may_be_refused = 384, 400, ("canary",), ("r0",)
    EACH, ASKING = 3000, 250

    def rules(self):
        return [Rule("answered_in_a_day", ASKED, Eventually((0, A_DAY), ANSWERED))]

    def events(self, node, n):
        if node == "r0" and n < self.ASKING:
            return keyed("ask", range(n * self.EACH, (n + 1) * self.EACH))
        if node == "s0" and n >= self.ASKING:
            each = self.EACH * self.ASKING // (self.epochs - self.ASKING)
            return keyed("answer", (key for key in range((n - self.ASKING) * each, (n + 1 - self.ASKING) * each) if key % 97))
        return []


class Costly(Attack):
    """Version 1 has the rule `costly`, and the operator removes it."""
    epochs = 100

    def changing_rules(self, version):
        return [Rule("costly", ASKED, self.formula())] if version == 1 else super().changing_rules(version)


class HotKey(Costly):
    """Every ask must be compared with every answer. One answer breaks the asks that came before it."""
    EACH = 2000

    def formula(self):
        return Over("always", (0, 50), Not(Above("answer", "s0")))

    def events(self, node, n):
        if node == "r0":
            return [{"type": "ask", "key": 1, "n": 10**6 + n * self.EACH + i} for i in range(self.EACH)]
        return [{"type": "answer", "key": 1, "n": 10**9 if (n, i) == (20, 0) else i} for i in range(self.EACH)] if node == "s0" else []


class DenseWindows(Costly):
    def formula(self):
        prompt = Join(Not(ANSWERED), "or", Over("eventually", (0, 5), Atom("ask", "r0", same("key"))))
        return ByKey(Join(Count((0, 200), ANSWERED, "<=", 15_000), "and", Over("always", (0, 200), ByKey(prompt))))

    def events(self, node, n):
        return keyed("ask" if node == "r0" else "answer", [1] * 300) if node in ("r0", "s0") else []


class ChangeAfterBurst(Attack):
    """A rule is late for a moment, twice, while it has other instances open. Nobody asks to abandon those, so each is owed its verdict."""
    epochs, canaries = 400, ("canary",)
    HOT, HOT_AT, UNANSWERED, UNANSWERED_AT, CHANGES = 8000, 10, 60_000, 170, (120, 220)
    QUIET, DEADLINE = 10, 150

    def changing_rules(self, version):
        return [Rule("patient", ASKED, Eventually((0, self.DEADLINE + version), Above("answer", "s0")))]

    def events(self, node, n):
        """Keys below zero are asked all the time, and half are answered late. Every ask of key 0 must be compared with every answer."""
        if node == "r0":
            burst = [0] * self.HOT if n == self.HOT_AT else range(1, self.UNANSWERED) if n == self.UNANSWERED_AT else ()
            return keyed("ask", [*burst, *self._quiet_keys(n)])
        if node != "s0":
            return []
        fitting = [*self._quiet_keys(n - self.DEADLINE + 10)[::2], *([0] if n == self.HOT_AT + 9 else ())]
        return [*keyed("answer", [0] * self.HOT * (n == self.HOT_AT + 9)), *({"type": "answer", "key": key, "n": 1} for key in fitting)]

    def _quiet_keys(self, n):
        return range(-(n + 1) * self.QUIET, -n * self.QUIET) if n >= 0 else ()


class DeepNesting(Attack):
    """One nested rule has instances. The proposed ones have none, so their only cost is to be read and compiled."""
    epochs = 300

    def rules(self):
        formula = ANSWERED
        for depth in range(12):
            formula = ByKey(Over(("always", "eventually")[depth % 2], (0, 1), Join(formula, ("or", "and")[depth % 3 == 2], ANSWERED)))
        return [Rule("nested", ASKED, formula)]

    def events(self, node, n):
        return keyed("ask", [n % 7]) if node == "r0" else keyed("answer", (k for k in range(7) if (n * n + k) % 5)) if node == "s0" else []

    def proposals(self):
        def atom(n):
            return f"answer(key == {n}) at s0"

        def nest(depth, wrap):
            formula = atom(0)
            for n in range(1, depth):
                formula = wrap(formula, n)
            return formula

        for depth in (23, 95):
            yield f"{depth} unless on the left", nest(depth, lambda inner, n: f"({inner}) unless {atom(n)}")
        yield "95 unless on the right", nest(95, lambda inner, n: f"{atom(n)} unless ({inner})")
        yield "40 until", nest(40, lambda inner, n: f"({inner}) until[0,1000] {atom(n)}")
        yield "40 windows of 10^12", nest(40, lambda inner, n: f"{('always', 'eventually')[n % 2]}[0,{10**12}] ({inner} or {atom(n)})")
        yield "100,000 parentheses", "(" * 100_000 + atom(0) + ")" * 100_000
        yield "100,000 not", "not " * 100_000 + atom(0)
        yield "30,000 or", " or ".join(map(atom, range(30_000)))
        yield "30,000 implies", " implies ".join(map(atom, range(30_000)))
        yield "a list of 200,000", f"answer(key in {list(range(200_000))}) at s0"
        yield "a window that overflows", f"eventually[0,{2**63 - 1}] {atom(0)}"


class OddKeys(Attack):
    """Keys that are all different, and whose usual hashes are all the same; and those at the ends of their types."""
    epochs, EACH = 128, 512
    WORDS = ["", "\0", "\0\0", " ", "\U0001f600", "\uffff", "\u00e9", "e\u0301", "\u2028", '"\\\n', "x" * 249 + "\U0001f600" * 9]
    NUMBERS = [-2**63, 2**63 - 1, -1, 2**31, 2**53 + 1, 2**53]

    def __init__(self):
        self._words = ["".join(letters) for letters in itertools.product(("Aa", "BB"), repeat=16)]

    def rules(self):
        return [Rule("answered", ASKED, Eventually((0, 40), ANSWERED)),
                Rule("echoed", Atom("word", "r0"), Eventually((0, 40), Atom("echo", "s0", same("text"))))]

    def events(self, node, n):
        if node not in ("r0", "s0"):
            return []
        numbers = range(n * self.EACH, (n + 1) * self.EACH) if node == "r0" else range(max(0, n - 30) * self.EACH, max(0, n - 29) * self.EACH, 2)
        odd = slice(None) if node == "r0" else slice(n // 64, None, 2)
        return [*keyed("ask" if node == "r0" else "answer", [*(i << 32 | i for i in numbers), *self.NUMBERS[odd]]),
                *({"type": "word" if node == "r0" else "echo", "text": text} for text in [*(self._words[i] for i in numbers), *self.WORDS[odd]])]


class FirstEpoch(Attack):
    first_epoch = 17_990_000_000


ATTACKS = {"huge-epochs": HugeEpochs, "huge-texts": HugeTexts, "leap": Leap, "silent-ledger": SilentLedger, "long-deadlines": LongDeadlines,
           "hot-key": HotKey, "dense-windows": DenseWindows, "change-after-burst": ChangeAfterBurst, "deep-nesting": DeepNesting,
           "odd-keys": OddKeys, "strangers": Attack, "first-epoch": FirstEpoch, "restore": Attack}


class HostileWorkload(Workload):
    def __init__(self, attack, groups, seed, rate, first_epoch):
        super().__init__(groups, seed, rate, first_epoch=first_epoch)
        self.attack, self._began, self._next_cuts = attack, None, {}

    def begin(self):
        with self._lock:
            self._began = self._epoch

    def attack_epochs(self):
        return self._epoch - self._began

    def cut_next(self, node, cut):
        """The node's next epoch becomes the batches of `cut(node, epoch, its ordinary events)`."""
        with self._lock:
            self._next_cuts.setdefault(node, []).append(cut)

    def _cut(self, node, events):
        kind = "ping" if node in self._regions else "pong"
        if kind == "ping" or self._epoch % 10:  # so that some canaries are broken
            events = [*events, {"type": kind, "key": self._epoch}]
        if self._began is not None and self._epoch - self._began < self.attack.epochs:
            events = events + self.attack.events(node, self._epoch - self._began)
        if not self._next_cuts.get(node):
            return super()._cut(node, events)
        batches = self._next_cuts[node].pop(0)(node, self._epoch, events)
        self._quiet_until[node] = batches[-1]["epoch"] + 1
        return batches


@dataclass(frozen=True)
class Target(Business):
    """Payments, the canaries, and the rules of the attack of that name."""
    attack: str = ""
    NODES, RATE = 4, 400

    def limits(self):
        return ATTACKS[self.attack]().limits()

    def heap_mib(self, busy):
        return ATTACKS[self.attack].heap_mib

    def lasting_rules(self):
        return [*super().lasting_rules(), canary("canary", "r1", "s1"), canary("neighbour", "r0", "s0"), *ATTACKS[self.attack]().rules()]

    def changing_rules(self, version):
        return ATTACKS[self.attack]().changing_rules(version)

    def text(self, version):
        return DECLARATIONS + super().text(version)

    def workload(self, seed, rate):
        return HostileWorkload(ATTACKS[self.attack](), self.groups, seed, rate, self.first_epoch)
