# Flat codecs for the new core

## The problem

The gate wants half the old core's time and at most 1.1 times its bytes. On `orders`, coding obligations took 30% of the monitors' time: 1.5 µs for each row, written and read.
Each session had an object for each question and window that it had seen, in chains and hash maps. Its odds were lists that it searched and kept sorted.
There are thousands of sessions, and each is cold in the cache by its next message. A miss took 190 ns on this machine.

**Method.** Single runs of `simulate --cores Infinity`, counted after the warm-up, with the oracle left out. So they check no verdict; the simulator's seeds did that.
Unless it says otherwise, a run has 128 nodes, 5,000 rules and 6 s. Bytes repeat exactly. Times do not: one build took 3.80 and 2.86 cores in two runs in a row.
Shares of a profile moved by about one point, so time is given as a share of the monitors' time. Other parts of the core changed between the steps, so compare only within a row.

## Each change by itself

| change | workload | before | after |
| --- | --- | --- | --- |
| odds of 16 symbols in four words; query and terms coded apart, each from four favourites; key and place once for a bundle. These went in together | `orders` | obligations 30% of 5.96 cores; 17.09 bytes an event | 24% of 4.60; 16.80. A new settler landed in between |
| with that, a text's characters have one set of odds | `ads` | 1.47 bytes an event from hubs | 1.1 |
| fingerprints go sorted, as steps, and the session sorts feeds | `ads` | 32 bits each | 28 |
| a series is a step from the last, and a step within 16 bits is one symbol | `parcels` | 13 bits for a fed key | 9 |
| a codec reads all its tables before a batch of 8 rows or more. With it, a message is made at its first frame, and only blocked connections are looked at | `orders` | codecs, sessions and transport 46% | 39% |
| a whole key for a hub goes as a step too, and up to 16 keys are spelt at once | `orders` | 15.86 bytes an event | 15.68 |
| a flow between two nodes is counted both ways | `orders` | 15.68 | 15.51 |
| a flat table of texts; the ring of recent keys is read while sorting; a match's node is guessed within its group | `ads` | codecs, sessions and transport 42% | 39% |
| twice the lists of followers, and terms listed by the query's number | `ads` | 20.83 bytes an event | 20.76 |
| a step within a sorted series has no sign | `random` 9301, 64 nodes | 15.24 | 15.16 |

A flow now goes direct from 116 keys in 2 s, and not 160. That was not measured. At 100, `orders` went from 15.51 to 15.18 bytes, with a quarter more packets.
We left the rate at which it goes back where it was, since below it a pair's packets pass a tenth of its events.

## Where it stands

With 400 nodes and 2,000,000 events a second, in the fifth second:

| bytes an event | before | after | the gate |
| --- | --- | --- | --- |
| `orders` | not run to the end | 19.1 after the first four changes. 17.75 after all, and after others to records, turns and hubs; 17.35 in the sixth second | 17.5 |
| `ads` | 30.8 | 24.7, before the last three. Part of the gain is the hubs' own | 22.7 |

On `ads`, about 2.4 of what is left is random texts that hubs pass on as arguments, 37 times as many as owners send them.

Two fresh seeds with 64 nodes: `random` 9301 takes 15.16 bytes an event against the old core's 13.76, which is 1.10 times. `random-addressed` 9302 takes 7.34 against 9.15.
The old core here is that of the same commit. A later run of each with the oracle had no wrong verdict, and none slower than 414 ms.

## The floor

A symbol takes 14 ns to write and 16 to read when its odds are in the cache. `orders` at full size has about 25 for each event (estimated), so 0.75 µs an event, or 1.5 cores.
Codecs, sessions and transport still take about two fifths of the monitors' time, which is several times that. The profile is flat, and no method has over 3%. Most are first touches of a batch, a session or a connection.
So the next gain is fewer frames and messages, or one array for all that a session keeps.

## What failed

- **We expected flat tables to make a row five times faster.** They made it 1.6 times faster. Each symbol still waited for its own miss, until the tables were read ahead.
- **We expected fewer bits for shapes.** They take about 8 for each row, as before. A row's query and window have an entropy of 9 bits by themselves, and most of that is which narrow rules fired.
  The old core names a whole group of templates at once. Only a code that knows the trigger's class would get near it.
- **More contexts for shapes,** replayed on a sixteenth of the sessions. Bits for a row, from 9.00 on `orders` and 8.64 on `ads`:

  | idea | `orders` | `ads` |
  | --- | --- | --- |
  | rare terms share their query's followers | 9.03 | 8.67 |
  | no favourites for a bundle's first query | 8.85 | 8.68 |
  | whether the bundle has had a rare row | 9.00 | 8.62 |
  | terms predicted by the row before too | 9.08 | 8.71 |
  | the window before the last | 9.01 | 8.65 |
  | four times the lists | 8.66 | 8.24 |

- **Windows numbered by the plan** saved about a bit on a third of the rows, in a model. So a vocabulary now lists only queries. To rank those by a guess at their triggers' rates was worse than to count their lookups.
- **To send keys that are likely new through an exchange that is busy anyway.** Nodes sent 0.2 bytes an event less on `ads`, and hubs 0.2 more, with 5% more packets. We think that more messages waited for each other's keys, and split the hubs' rounds.
  The commit "Send likely new keys through a key exchange that is busy anyway" has the code, which the next takes back.
- **A ring of 32,768 recent keys** in place of 4,096 saved 0.07 bytes an event on `ads`, for eight times the heap.

Shorter prefixes and fingerprints were not tried. Each false match costs a round trip, and delay comes before bytes.
