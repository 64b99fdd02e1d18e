# Trigger trees, and the choice of keys

Figures are from `LogicBenchmark`, with 400 nodes and 5,000 rules, on a busy machine.

## Triggers

The prototype gave each tested field a row of bits for each range of values. It took 95 ns an event on rows of words, but its tables grow with the square of the rules, and an event reads a bit for every rule.
A tree with 64 children to a branch keeps the same idea at one word a branch, so its tables grow as the rules do. A test that no range can express is tried only for rules that pass the others.
So thousands of rules that differ *only* in such tests still cost rules times events.

| ns an event, two runs each | `orders` | `parcels` | `meridian` |
| --- | --- | --- | --- |
| the tree, as kept | 258, 353 | 236, 356 | 181, 139 |
| texts looked up without a wrapper (not kept) | 218, 276 | 231, 371 | 202, 165 |
| and a table in place of each binary search (not kept) | 346, 343 | 228, 229 | 140, 167 |

Neither change showed through the noise. The first measurements, of 290 to 440 ns, included cache misses on the events. The tree is two to three times slower than the prototype, which matches 64 events
at a time, column by column. That needs events as rows of words, which the live path does not have.

## Keys

The first guess was to use all of an atom's equalities with the trigger as its key. That gave 107 indexes on `orders` and 110 on `parcels`, with up to 16 for one type, and each event is filed in all of its type's.
Going by the subset that most atoms use by itself gives 34 on both. The other equalities then travel as arguments, and the subset may be a hot key, so this is done only for types with more than three sets of key fields.
Its cost in bytes was not measured.

## Time to plan

5,000 rules take 70 to 120 ms once the JVM is warm, and 330 to 860 ms as a process's first plan.
