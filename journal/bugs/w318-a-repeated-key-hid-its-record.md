# W318: a key that was given twice hid its record's time and kind

Found by a model that tested `67d68aa7`.

**How it showed.** With `events`, a line that no entry fits stopped `backtest`. With `"bad": "gap"`, a payment's gap lay between its neighbours and not at its time, so its sale was `broken`.

**Cause.** The decoder gave up at the repeated key. That for `type` did the same if the key was part of the id.

**Fix.** Both read the whole record first. A repeated key is a flaw only where its value is needed. One condition of `when` that plainly fails settles an entry, wherever it is listed. We kept two decoders, since that for `type` builds no tree, and test them with the same input.

**Test.** `FormsAgreeTest.typeAndEventsAgree`.

**Cost.** None.
