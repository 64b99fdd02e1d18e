"""A source by "arrival" chooses each event's epoch itself, so no oracle knows its batches.

Here a sale is paid at once or never, and the window is far wider than a prompt post takes.
So only a post that a fault has put off could give a paid sale the verdict `broken`.
"""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .shop import NODES, Shop, eventually, expect

RULES = """
event sale(id: int)
event payment(id: int)
rule paid on s: sale at a
  expect once[0,20] payment(id == s.id) at b or eventually[0,20] payment(id == s.id) at b
"""
SOURCE = {"from": "http", "at": "crew", "time": "arrival", "id": "/id", "retry": "6s"}
BETWEEN_SALES_S, OUTAGE_S, CALM_S = 0.1, 4, 20


def is_paid(sale: int) -> bool:
    return sale % 2 == 0


def check_arrivals(verdicts: list[dict[str, Any]], sales: int, calm: list[int]) -> None:
    """`calm` has sales that no fault came near."""
    expect(len(verdicts) == sales, f"{len(verdicts)} verdicts for {sales} sales")
    others = [each for each in verdicts if each["verdict"] != "met"]
    not_met = {each["trigger"]["id"]: each["verdict"] for each in others}
    expect(len(not_met) == len(others), "a sale has two verdicts")
    for sale in range(sales):
        right, given = "met" if is_paid(sale) else "broken", not_met.get(sale, "met")
        allowed = [right] if sale in calm else [right, "undecided"]
        expect(given in allowed, f"sale {sale} is {given}, and should be {right}")


def _post(shop: Shop, node: str, kind: str, sale: int) -> None:
    """Each post is first sent to another process, so that some hang at any that is paused."""
    names = list(shop.processes)
    turns = iter(range(sale // 2 + NODES.index(node), 2**62))

    def is_saved() -> bool:
        at = names[next(turns) % len(names)]
        return shop.call(at, f"/v1/nodes/{node}/events", {"type": kind, "id": sale}).status == 200

    eventually(is_saved, f"{kind} {sale} is saved")


def _pause(shop: Shop, name: str) -> None:
    os.kill(shop.processes[name]["pid"], signal.SIGSTOP)
    time.sleep(OUTAGE_S)
    os.kill(shop.processes[name]["pid"], signal.SIGCONT)


def _restart(shop: Shop, name: str) -> None:
    shop.kill(name)
    time.sleep(OUTAGE_S)
    shop.start(name)


def arrival(folder: Path) -> None:
    """V1 and K1 by "arrival": a pause or a crash may leave a gap, but gives no false verdict."""
    shop = Shop(folder)
    (shop.workload / "rules.obl").write_text(RULES)
    (shop.workload / "sources.json").write_text(json.dumps({"sources": [SOURCE]}))
    sales, calm, posts = 0, [], []

    def rest() -> None:
        shop.all_serve()
        time.sleep(CALM_S)
        calm.extend([sales, sales + 1])
        time.sleep(CALM_S / 2)

    def strike() -> None:
        rest()
        for fault, name in [(_pause, "b"), (_restart, "b"), (_pause, "c"), (_pause, "log-0")]:
            fault(shop, name)
            rest()

    with shop, ThreadPoolExecutor(200) as pool:
        shop.all_serve()
        faults = pool.submit(strike)
        while not faults.done():
            posts.append(pool.submit(_post, shop, "a", "sale", sales))
            if is_paid(sales):
                posts.append(pool.submit(_post, shop, "b", "payment", sales))
            sales += 1
            time.sleep(BETWEEN_SALES_S)
        for task in (faults, *posts):
            task.result()
        eventually(lambda: len(shop.verdicts()) >= sales, "every sale has a verdict")
        check_arrivals(shop.verdicts(), sales, calm)
