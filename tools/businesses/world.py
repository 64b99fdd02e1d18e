"""What the businesses share: arrivals, payload, families of rules, and the folder's files. Times are in epochs."""
import itertools
import json
import math
import random
import re
from collections import defaultdict
from pathlib import Path

HOUR = 36_000
FIRST_MICROS = 1_800_000_000_000_000


def names(prefix, count):
    return [f"{prefix}{i:02d}" for i in range(count)]


class World(random.Random):
    def __new__(cls, seed, *_):
        return super().__new__(cls, seed)

    def __init__(self, seed, epochs, traffic):
        super().__init__(seed)
        self.epochs = epochs
        self.traffic = traffic
        self.saved = defaultdict(list)

    def zipf(self, options, exponent):
        """A function that draws from the options, the first most often."""
        weights = list(itertools.accumulate((rank + 1) ** -exponent for rank in range(len(options))))
        return lambda: self.choices(options, cum_weights=weights)[0]

    def arrivals(self, nodes, per_second, skew=0.6):
        """(time, node) in order of time. Nodes are uneven, and now and then one runs at four times its rate."""
        shares = [(rank + 1) ** -skew for rank in range(len(nodes))]
        found = []
        for node, share in zip(nodes, shares):
            rate = per_second * self.traffic / 10 * share / sum(shares)
            bursts = {second for second in range(self.epochs // 10 + 1) if self.chance(0.04)}
            time = self.expovariate(rate)
            while time < self.epochs:
                found.append((time, node))
                time += self.expovariate(rate * (4 if time // 10 in bursts else 1))
        return sorted(found)

    def chance(self, probability):
        return self.random() < probability

    def after(self, time, median, sigma=0.6):
        return time + self.lognormvariate(math.log(median), sigma)

    def hex(self, digits):
        return f"{self.getrandbits(4 * digits):0{digits}x}"

    def emit(self, node, time, kind, **fields):
        """Saves an event, with the payload of a traced service: 35 to 40 bytes once packed."""
        if time < self.epochs:
            self.saved[node, int(time)].append((time, {
                "type": kind, **fields, "at_us": FIRST_MICROS + int(time * 100_000), "trace": self.hex(32),
                "span": self.getrandbits(62), "took_us": int(self.expovariate(1 / 900))}))

    def write(self, folder, groups, rules):
        nodes = list(dict.fromkeys(node for members in groups.values() for node in members))
        trace = Path(folder, "trace")
        trace.mkdir(parents=True, exist_ok=True)
        Path(folder, "topology.json").write_text(json.dumps({"nodes": nodes, "groups": groups}) + "\n")
        Path(folder, "rules.obl").write_text(rules)
        for node in nodes:
            with open(trace / f"{node}.jsonl", "w") as lines:
                for epoch in range(self.epochs):
                    events = [event for _, event in sorted(self.saved[node, epoch], key=lambda timed: timed[0])]
                    lines.write(json.dumps({"node": node, "epoch": epoch, "events": events}) + "\n")
        return sum(map(len, self.saved.values()))


class Family:
    """Rules of one pattern, as many teams would write them.

    In a template, `«a|b|c»` is a choice and `<20..90>` a number. The first rule takes every first choice and largest
    number, and every trigger; each of the others fills `{}` with the first narrowing test and some of the rest.
    """

    def __init__(self, name, count, template, narrowings=()):
        self.name, self.count, self.template, self.narrowings = name, count, template, narrowings

    def rules(self, seed, scale):
        chooser = random.Random(f"{seed} {self.name}")
        bodies = [self.fill(self.template.format(""), lambda options: options[0], max)]
        for _ in range(round(self.count * scale) - 1):
            tests = [*self.narrowings[:1], *(test for test in self.narrowings[1:] if chooser.random() < 0.4)]
            bodies.append(self.fill(self.template.format(", ".join(tests)), chooser.choice, chooser.randint))
        return [f"rule {self.name}_{i}\n  {body}\n" for i, body in enumerate(dict.fromkeys(bodies))]

    @staticmethod
    def fill(text, choose, number):
        text = re.sub(r"<(\d+)\.\.(\d+)>", lambda found: str(number(int(found[1]), int(found[2]))), text)
        text = re.sub(r"«([^»]*)»", lambda found: choose(found[1].split("|")), text)
        return " ".join(text.replace("()", "").replace(", )", ")").split())
