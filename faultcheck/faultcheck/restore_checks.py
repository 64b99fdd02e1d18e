"""The record against what is promised of backups, and of a log that is put back from a copy."""
import json


def check_backups(record, violations):
    for entry in record.read("backups"):
        if entry["exit"]:
            violations.add("backups-work", str(entry))
    for entry in record.read("abandoned-pins"):
        if not entry["pins"]:
            violations.add("backups-work", "the backup that was to be abandoned had pinned nothing")


def check_put_back(record, violations):
    """From its restart on, such a log continues no cursor that it lacks, takes no change of rules, and logs nothing."""
    for read in record.read("put-back-reads"):
        if read["status"] == 200 and (read["after"] or (read["must_be_whole"] and read["verdicts"] < read["had"])):
            violations.add("put-back-log-is-found-out", str(read))
    for rival in record.read("put-back-rivals"):
        if rival["status"] not in (409, 0, 429, 503):
            violations.add("put-back-log-is-found-out", f"a rival change: {rival}")
    for contents in record.read("put-back-contents"):
        if any(end > contents["copied"][partition] for partition, end in contents["halted"].items()):
            violations.add("put-back-log-is-found-out", f"it has logged verdicts: {json.dumps(contents)}")
        if not all(contents["copied"][partition] < end for partition, end in contents["replaced"].items()):
            violations.add("put-back-log-is-found-out", f"the copy lacked nothing, so the run shows nothing: {json.dumps(contents)}")
