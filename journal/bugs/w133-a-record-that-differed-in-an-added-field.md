# W133: a source dropped a record that differed only in an added field

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** With an order's number as the `id`, each order had refunds of 10 and of 500 in the added field `amount`. All were acknowledged, and every second one was dropped as a repeat.

**Cause.** A record's digest left out all added fields, so that one which was sent again across a declaration would still be known.

**Fix.** The digest has the added fields, and how many its leader knew. A record is also looked up under the digests that leaders with fewer would have given it. To digest just the values would not do: a record without the field would then stand for every later one with it.

A successor can know fewer fields than its predecessor, until the journal has noted them. For that moment a leader also saves a mark for each shorter digest, which only such a successor looks for.

**What is left.** A record that differs only in the field from one saved before the declaration, or by 0.2.0, is still a repeat for `repeats_within`. The first one's value was never digested, so nothing can tell it from a resend.

To digest undeclared members too would save a resend twice whenever a shipper adds one, such as its own time.

**Tests.** `RepeatsWithAddedFieldsTest`, in which `oneThatDiffersFromARecordBeforeTheDeclarationIsSaved` is expected to fail.

**Cost.** One more lookup for each record with an id, and one more digest for each added field of its type. That was not measured.
