# A source that was lost together with the log began afresh

Found by a model that tested the operator's tools at b7d53136.

**How it showed.** The folders of a source's three replicas and of the log's processes were lost, and another node was left. After `accept-loss`, the source took its empty journal for a first start. With `"states": "off"` it turned every key off, and with `--no-past` it sealed the lost time as empty. So 4 of 8 verdicts were falsely `broken`, and with both settings all 8. With the log kept, all 8 were `undecided`.

**Cause.** Only the log's epochs told an empty journal that it was not new. A log that goes on from a cut has none to show.

**Fix.** A partition whose loss is accepted raises the fencing token of each of its nodes to the loss's stamp. An HTTP source that has sealed nothing, and gets such a token with its lease, goes on as after any lost journal. A node that is added later counts its tokens from 1, so its first start is still one. A topic is read again, and needs nothing.

| Another sign | Why not |
| --- | --- |
| The partition's cut | It is 0 if no node that is left has ended an epoch. |
| The control log's incarnation | A process hears of it up to a second after its lease, and may seal meanwhile. |

**Cost.** A source that had sealed nothing when its partition was lost now begins with a gap and unknown states, though its journal may be whole. One of `"any"` then waits for `skip`.

**Test.** `LostJournalTest.soDoesOneThatIsLostTogetherWithTheLog`.
