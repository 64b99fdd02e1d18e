"""For `--mapped`: records that only a source's `events` and `zone` make sense of, some of them bad.

A record holds a run of events as one list for each type, with its numbers as strings. A bad one
stands for an epoch that must end as a gap.
"""

import re
from datetime import datetime, timedelta
from typing import Any

Json = dict[str, Any]

ZONE, AHEAD_OF_UTC = "Asia/Kolkata", timedelta(hours=5, minutes=30)
MOST_EVENTS_A_RECORD = 4
EPOCHS_TO_A_GAP = 97


def fields_by_type(rules: str) -> dict[str, list[str]]:
    declared = re.findall(r"^event (\w+)\((.*)\)$", rules, re.M)
    return {name: re.findall(r"(\w+): ", fields) for name, fields in declared}


def settings(plain: Json, rules: str) -> Json:
    entries = [
        {
            "type": name,
            "when": {"/meta/kind": "run"},
            "each": f"/lists/{name}",
            "fields": {field: f"./of/{field}" for field in fields},
        }
        for name, fields in fields_by_type(rules).items()
    ]
    kept = {name: value for name, value in plain.items() if name not in ("type", "fields")}
    ids = {"id": [plain["id"]]} if "id" in plain else {}
    return {**kept, **ids, "zone": ZONE, "bad": "gap", "events": entries}


def runs(events: list[Json], types: list[str]) -> list[list[Json]]:
    """A record gives its events in the order of the entries, so a run follows that order."""
    found: list[list[Json]] = []
    for event in events:
        if (
            not found
            or len(found[-1]) == MOST_EVENTS_A_RECORD
            or types.index(event["type"]) < types.index(found[-1][-1]["type"])
        ):
            found.append([])
        found[-1].append(event)
    return found


def as_record(run: list[Json], time_us: int, kind: str = "run") -> Json:
    lists: dict[str, list[Json]] = {}
    for event in run:
        values = {k: str(v) if type(v) is int else v for k, v in event.items() if k != "type"}
        lists.setdefault(event["type"], []).append({"of": values})
    local = datetime(1970, 1, 1) + timedelta(microseconds=time_us) + AHEAD_OF_UTC
    return {"meta": {"kind": kind, "at": local.isoformat(" "), "id": time_us}, "lists": lists}


def bad_record(time_us: int) -> Json:
    """Its first event is good, and would break a rule if it were saved."""
    run: list[Json] = [{"type": "promoted", "shard": 99}, {"type": "demoted", "shard": "none"}]
    return {**as_record(run, time_us), "is_bad": True}


def with_gaps(batch: Json) -> Json:
    return {**batch, "end": "gap"} if batch["epoch"] % EPOCHS_TO_A_GAP == 0 else batch


def counts(records: list[Json]) -> Json:
    """As of plain records, of which the last is a tick."""
    good = [record for record in records if "is_bad" not in record]
    events = sum(len(each) for record in good[:-1] for each in record["lists"].values())
    return {"records": events + 1, "bad": len(records) - len(good)}
