# W47: a reason called a known state unknown

Found by a tester of the clients, on real processes.

**How it showed.** A node had a gap, and a key was turned off after it. Much later a rule was rightly `broken`, with the reason `primary unknown at -10` in place of `no primary`.

**Cause.** W41's fix listed unknown epochs over all that the rule reads. A key's value is told only for its own atom's window, and before that it looks unknown after any gap.

**Fix.** They are listed only within that window.

**Test.** `ReasonsTest.norIsOneThatIsKnownAgainCalledUnknown`.

**Cost.** None.
