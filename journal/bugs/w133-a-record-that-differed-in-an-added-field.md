# W133: a source dropped a record that differed only in an added field

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** With an order's number as the `id`, each order had refunds of 10 and of 500 in the added field `amount`. All were acknowledged, and every second one was dropped as a repeat.

**Cause.** A record's digest left out all added fields, so that one which was sent again across a declaration would still be known.

**Fix.** The digest has the added fields, and how many its leader knew. A record is also looked up under the digests that leaders with fewer would have given it. To digest just the values would not do: a record without the field would then stand for every later one with it.

A successor can know fewer fields than its predecessor, until the journal has noted them. For that moment a leader also saves a mark for each shorter digest, which only such a successor looks for.

**Cost.** One more lookup for each record with an id, and one more digest for each added field of its type. That was not measured.

## Across the declaration

That fix left a record which differs only in the field from one that was saved before the declaration. The first one's value had never been digested, so the second was dropped for `repeats_within`.

| option | result |
| --- | --- |
| one digest of all undeclared members | not built. A shipper that adds its own time would have its resends saved twice |
| an id in the heap for each undeclared member | not built. With ten such members, a source would have room for an eleventh of the records |
| a filter of 64 bits beside each id | not built. By calculation, it takes one value in twenty for a repeat if a record has ten members |
| four bytes in the journal for each undeclared member | chosen |

The heap holds the same ids as before. If a record has a value in an added field, and matches only an id from before that field, `EarlierRecords` reads the posts of that id's second back. The record is a repeat if their `MemberDigests` have each of its added values.

**Tests.** `RepeatsWithAddedFieldsTest`, and `GoldenPostsTest.theIdsInAPostOfVersionSevenAreKnown`.

**Cost.** Version 8 of the journal. These are medians of three runs of 500,000 records, through the parser and the batcher alone, on a busy machine. Sources without an `id` digest nothing.

| undeclared members | ns a record, before and after | bytes in its post's entry |
| --- | --- | --- |
| 0 | 930, 1,390 | 17, 18 |
| 10 | 2,080, 2,840 | 17, 58 |

To look through all 500,000 took 25 ms from memory. A post that must read them from the disk holds up its source for longer, which was not measured.

The digests also count against a post's memory, so the largest post has shrunk. A model that tested the fix sent lines with 20 undeclared members to a heap of 1,200 MiB. It got status 413 for 45,000 lines, which 0.2.0 takes, and 200 for 30,000.

## The cases that this left

Each case takes two records with one id, within `repeats_within`, on either side of a field's declaration. The first three need different events to share an id, so an id for each event avoids them.

- The second is dropped if it differs only by lacking the field, or by having `null` in it. A model that tested the fix found this, in two runs of two.
- The second is dropped whatever its value if 0.2.0 saved the first, which then has no digests.
- The same holds if the field comes after a record's first 65,536 members.
- A value is digested as it is written. A writer that sends `10` before the declaration, and the same record with `10.0` after it, gets both saved.

[The identity of a record](../record-identity.md) mended all but the second, and `RepeatsWithAddedFieldsTest` has a test for each.

**No design can mend the second.** Take a journal of 0.2.0 with one record. It holds the same bytes whether that record's undeclared `amount` was 10 or 500. A record with 500 now arrives: it must be saved in one history, and dropped in the other. The same holds of a journal of version 8, when the second record lacks `amount`: any digest of 32 bits may be that of some amount, or of another member. So it is an assumption of an upgrade: for a source whose `id` is one pointer that different events share, no field is declared within `repeats_within` before it.

A model that checked this proof found that it covers only a field that was declared before the upgrade. One that is declared after it is now put off: each source reports whether it still knows ids without their members' paths, and `rules apply` refuses to add a field until none does.
`GoldenPostsTest.idsWithoutTheirMembersAreReportedUntilTheyExpire` and `StoredSourcesTest` show it. The cost is that no field can be declared while such a source has no leader, since it cannot be asked.

That work found one more case, with no upgrade. An id that had expired from the heap, and was found in the entries of an open epoch, counted without a look at its members. `RepeatsWithAddedFieldsTest.anIdThatOnlyItsOpenEpochKeepsIsToldApartToo` shows it.
