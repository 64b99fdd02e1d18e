# Keys and settlers in the new core

These notes describe commit `718aee42`. The [manual](../../README.md#the-manual) describes the present.

This page is for somebody who wants to change Obligo. It says how the new core (`--core new`) sends keys, why that cannot change a verdict, and what bounds a settler's heap.
[Internals](default-core.md#keys-and-the-chance-of-a-false-match) has the same for the default core.

## Digests

Monitors compare keys by a **digest** of 96 bits, from two PolymurHash functions that the deployment's `digest_secret` chooses. The key of a state is hashed whole.
The key of an event is split first. Its **serial** is the low 20 bits of its one number, or the low 16 of each of its last two; the digits that end a text are a number.
The rest is its **series**, and only that is hashed. So `hold-1041` and `hold-1044` are three steps apart. Checkpoints and stores hold digests, so they never change.

## Forms

Owners and hubs see only whole digests. A session (`protocol.Channel`) sends each in the cheapest form that it has.

| form | goes to | is | needs a check |
| --- | --- | --- | --- |
| same | anybody | the key of the row before | no |
| serial | anybody | a step from the last key of its series, once two have come close together | no |
| recent | anybody | how many keys ago the session gave it whole: up to 256 for a node, and 4,096 for a hub | no |
| **prefix** | a node | the digest's first 16 bits or more, as a step from the prefix before, for a window of up to 256 epochs, or a recent one with no end | by the asker |
| **fingerprint** | a hub | 32 bits, as a step from the fingerprint before, for a key at a group, in a feed, or in a thin flow beside many of those | by the hub |
| whole | anybody | 96 bits | no |

A batch's rows go sorted by prefix or fingerprint, and series by series, so that the steps are short. So do those of an index's feed. Matches name a row by its position, which the asker turns back into its own row (`RowOrder`).

**A prefix** can match too much but never too little, so silence is still proof. Each node tells its peers how many keys it has, and a batch's prefixes are long enough that
at most one batch in 1,024 meets a wrong key. A hub that asks about a key which the member has fed knows its rivals, and sends only the bits that set it apart. A message of answers ends with 64 bits of the whole keys that matched, in order. If the asker's own keys give other bits,
it believes none of those answers. It asks again with whole keys, from the last epoch that it does believe. That costs one round trip.

**A fingerprint** is looked up among the last 262,144 keys that anybody has spelt to the hub, or fewer if those would take over 2.5% of its heap. The hub asks the sender for those that it lacks. If it has already asked
another node for one, it waits up to 70 ms for that. The message carries 64 bits of all its keys, and is not read until the hub's guesses give the same bits. If they do not, the hub asks for all.
A message has its keys whole if the hub would guess at most 16, which saves that round trip.

`fingerprint_bits` of 0 sends every key whole. A small fixed number forces false matches, which is how the [simulator](simulator.md) tests this.

## The chance of a wrong verdict

These are bounds for a year of [Meridian](../../docs/benchmarks.md) at full size, which is 3.2 × 10^7 seconds. A false match passes its check with a chance of 2^-64.

| way | how often it is tried | chance in a year |
| --- | --- | --- |
| two keys have one digest | 5.5 × 10^18 pairs a year, [as counted for the default core](default-core.md#keys-and-the-chance-of-a-false-match), at 2^-93. Two keys of one series never have | 5.6 × 10^-10 |
| a prefix meets a wrong key, and the check passes | one batch in 1,024, of an assumed 100,000 a second | 1.7 × 10^-10 |
| a hub guesses wrong, and the check passes | one new key in 16,384, if every one of 2 million events a second brought a hub a new key | 2.1 × 10^-10 |

Together that is under 10^-9. It treats the hashes as uniform, and the secret as unknown to ledgers. The second row holds while a node's rate is no more than it last told,
so a sudden burst raises it for one round trip. All three grow with the cluster.

## A settler's heap

The shares are of the process's heap, and the monitors that run there divide them equally.

| what | bound | beyond it |
| --- | --- | --- |
| the index of recent epochs | 10% | older epochs are read from the journal |
| batches that it has yet to look at | 1.5% | messages stay unread, which slows their senders |
| batches in which most windows end within 128 epochs | 4.5% | a batch is answered as far as it has come and handed back. Its asker asks for the rest after 300 ms |
| batches that wait for a scan or for spare time; all others | 1.5% for each kind | the same |
| states, with their past | 7.5%, and as much again for replays | the older half of the past is shed. A scan replays it from the last checkpoint, for each late batch or group of them |
| matches that it has found and not sent | 4%, and at most 65,536 for a batch or an epoch | the rest are found once those have left |

The sizes are estimates. The keys that a state has now have no bound. The past that [the durable path](durable-path.md) needs for an owner that was away is replayed too, for the owner that is furthest behind first.

## When monitors write

| from | to | when |
| --- | --- | --- |
| a node | hubs | at its **turn**, once it has dealt with each odd epoch, or after 160 ms. The first answer to a batch leaves at once |
| a hub | nodes | once every node has had its turn, or after 45 ms; and again when those that it asked have replied, or after 60 ms |
| a node | another | in every second epoch, and the other node in those between; or after 130 ms |
| a node | the verdict log | 250 ms after it saved the oldest epoch that may have proved a verdict, or within 10 ms if that is past |

Obligations of rules with several steps wait for none of these. Nor does one that is asked a second time, or its first answer.

## Answers that repeat

A batch that is level with its settler **follows** one watermark, which the session sends for all such batches. It is answered by name only for a match, a gap or its end.
A hot key is asked in many consecutive batches. Where each has the same news for the same rows as last time, one **echo** answers them all.

## Costly obligations

Obligations that compare a hot key's events with their own arguments cost their number times those events. So in each epoch a query may test 131,072 events, and 32 more for each event of the epoch.
A search of up to 16 events is free. Beyond that the settler **declines** the obligation, and goes on with the rest of its batch.

The instances that read it ask again in **patient** batches, one rule to a batch, which a settler answers in its spare time. `status` names the rule while those are late.
Once 16,384 of a rule's instances are a second late, its new ones wait in the journal. Rules of `on epoch` and `on start` are never declined.

## A hub's heap

| what | bound | beyond it |
| --- | --- | --- |
| the keys and states that members have fed | 5% | the oldest are forgotten, and obligations about their epochs are forwarded to the members |
| open batches | 27%, of which those that span over 256 epochs may take half | a new batch is handed back, and its owner asks again after 300 ms |
| matches that wait for the end of a round | about 1% | they leave at once |

The sizes are estimates. Nothing bounds the matches that one member sends for one batch before it has covered them, nor those that wait for an owner without credit.

## An owner's heap

A node's open instances, with their triggers and answers, have 27% of its process's heap, divided among the monitors that run there.

| when | what happens |
| --- | --- |
| a rule holds as much as is still free. For one that holds over an eighth, or mostly instances older than 2 s, a quarter does not count as free | its new instances wait in the journal, at about 6 bytes each and 72 for each epoch, and `status` names it. Other rules go on |
| answers make instances outgrow the room | the largest groups of them go back to waiting, and fewer are opened next time |
| a rule has opened none of its waiting instances for 8 s | its open ones take turns with them. Turns grow to 128 s. A lasting rule takes none while epochs are being declared, since the store will take them all |
| waiting instances take a quarter as much again, or the log is short of room; and most have no deadline | new epochs are declared without such rules, until there is room |
| waiting instances take half as much again | no epoch is declared, for any rule, until some have been opened or stored |
| waiting instances take a quarter as much again, or the log is full | epochs come of age for the store by the journal's newest epoch, and not by the last that is declared |
| the instances that were opened together are each of another rule, and yet take a quarter | those with many matches read their windows a span at a time, and are folded after each |

The sizes are estimates. Each rule may always open one instance, and nothing bounds its matches if it has several steps, if its formula cannot be folded, or while one of its nodes is silent.
