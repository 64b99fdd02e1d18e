# H46: a leader's damaged snapshot kept a sound follower from catching up

Found by a tester of storage, on real processes.

**How it showed.** A follower had been down for longer than the retention, and one bit of its leader's snapshot was flipped. It fetched that snapshot for ever. When the third replica was killed, two live ones of three saved nothing.

**Cause.** A running replica never read its own snapshot, and a follower asks only its leader. An idle or closed node never saves another.

**Fix.** A leader checks its snapshot when a follower fetches it. If that is damaged it hands the lead to the other replica, as it does when it is short of room, and does not take it back until it has saved another.
An older file in its place counts as damaged too, since a tester of this fix showed the same hang with one. It does not set its log aside, since it may hold the only other copy. A partition cannot write a snapshot at will either, since all its replicas must cut at the same places.

**Test.** `JournalTest.aFollowerThatIsFarBehindCatchesUpThoughItsLeadersSnapshotIsDamaged` and `SnapshotTest.anOlderFileInThePlaceOfTheLastOneIsNotIntact`.

**Cost.** The leader reads the file again, at most five times a second, while a follower fetches it.

**If the third replica was already away,** the follower still waited for it, and the set saved nothing. A replica now keeps a snapshot of up to 256 KiB in its heap, and a leader with nobody to hand over to writes it again. `TooManyFaultsTest` shows that. A larger one still waits.
