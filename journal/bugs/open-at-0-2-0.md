# Reproduced at 0.2.0, and still open

Models that tested e2d2d397 showed these on real processes. **No test in this repository shows them yet.** Each gets its own entry with its fix.

## Sources

- W101 to W103, W108, W110: time is sealed as empty during an outage by `arrival`, while a writer of `"any"` is lost, before the first start, and after a restore that goes unnoticed. Named writers avoid the first two.
- W111: with no `id`, a client or a forwarding process can repeat a post. Give records an `id`.
- W112: a restating record leaves on the keys that were turned on earlier in its epoch.
- With `"any"`, a writer's name such as `bank:1` is ignored, so the node does not wait for that writer.
- Declaring a type that a source already receives turns its open epochs into gaps.

## Kafka

- W104, W105: with `"idle": "cut"`, a broker's restart or expired messages give false verdicts. Use `"wait"`.
- W106, W107, W109: messages are skipped with no gap after an unclean election, if a topic is made again or compacted, or if their timestamps are old.
- W126: after a restore undoes a change of the rules, a sink's topic has both `met` and `broken`.
- Seen once: a kill during a change of `topic` read both topics again.

## Sites and backups

- W121, W122: after `lose-site`, a successor can acknowledge events inside the stand-in's gap.
- W123 to W125: `backup` passes a damaged file, or leaves out an added node, and a torn copy can look healthy.
- If a restore's `pack` is killed, the next one lacks data and exits with 0. Restore again.
- A backup made after `lose-site` restores to a cluster that waits for the lost site.

## The new core

- W131 to W136: an added field is dropped or read as absent, after a failover, a second field or a resend.
- W141, W142: a stored step is never asked, or its instance is given up.
- After a restart, a source refuses a record that names an added node.

## Other answers

- W110, W113, W114, W116, W117: `backtest` takes uncovered time as empty and misreads some exports, and `fmt` makes a refused list a wrong one.
- W151 to W155, W158 to W160: a page can be lost, and `find`, reasons, metrics, the Python client and the console can be wrong.
- W156: after a ledger's leap, `--abandon` logs new instances as `undecided`.
- The Java subscriber hides an `IOException` of the user's action, and repeats verdicts.

## Stops

- H101 to H103: one dead machine can stop a partition, and a lost site may never come back.
- H104 to H106, H115, H123: a backlog, a burst or a large message stops a source.
- H113, H116, H117: the Python reader stays at a paused process, and a failed thread or a late address ends a replica for good.
- H107 to H112, H118 to H122, H124, on the new core: adding a field stops Java ledgers, and stored instances or busy keys can kill a node or fill its disk.
