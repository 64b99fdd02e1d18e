"""Every reason that a subscriber got, against the batches that were sent."""
from __future__ import annotations

import json
from collections.abc import Iterator
from contextlib import suppress

from .oracle import reigns
from .reasons import Read, Values, Witness, reads
from .record import Record
from .rules import Business
from .trace import EpochView, Instance, Trace


def heard_reasons(record: Record) -> dict[Instance, str]:
    texts = {
        text
        for stream in record.streams("subscriber-")
        for entry in record.read(stream)
        for text in entry.get("lines", ())
        if '"reason"' in text
    }
    return {
        Instance(line["rule"], line.get("node"), line["epoch"], line.get("index")): line["reason"]
        for line in map(json.loads, texts)
    }


def false_reasons(business: Business, record: Record, trace: Trace) -> Iterator[str]:
    """Where saved events were lost, a reason may be of either history, so none is checked."""
    if record.read("gaps"):
        return
    heard, view = heard_reasons(record), EpochView(trace)
    for rule, start, end in reigns(record, business):
        read: list[Read] = []
        values = Values(view)
        with suppress(LookupError):
            read = list(reads(rule.formula))
        for instance, trigger in trace.instances(rule, start) if read else ():
            if start <= instance.epoch < end and instance in heard:
                witness = Witness(values, read, instance.epoch, trigger)
                for part in witness.false_parts(heard[instance]):
                    yield f"{instance}: '{part}' is false, in '{heard[instance]}'"
