# W132: declaring a second field hid the first

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** While further fields were declared, 133 of 545 sales that were saved with a fee were `broken`.

**Cause.** A process can hear of a field, and save it, before its monitor does. `EventForms` read a form that it did not know as the first form, which has no added field at all.

**Fix.** Fields are only added at the end, so the reader keeps all that it knows of a longer form. The other option was to make the monitor wait for the form. It would wait for ever for one that a loss of the control log has undone.

**Second fix.** After `accept-loss` of the control log had undone fields and others were declared, an old event could show an undone value under a new name, or lose a field that was never undone. Both were found by reading.
A stored event now has a Bloom filter of its earlier forms, in the unused half of its digest's word, and a reader keeps the newest form that passes it. With two earlier forms, about one unrelated form in 600 passes. Events of earlier releases have no filter, and only their shape tells.

**Third fix.** No rule reads a field before the epoch from which the journal has noted it, but `find` and `explain` show every field. So they could still show an undone value in those two cases, as the model that made the second fix noted.
Of an event whose form is unknown, they now keep only the fields that the journal has noted for its epoch. A new field is noted only after the last undone value.

**Tests.** `HeldFieldsTest`, `EventFormsTest.aReaderKeepsTheFieldsThatItKnowsOfALaterForm` and `ofAnUndoneFormOnlyTheCommonFieldsAreRead`.

**Cost.** Up to five bytes for a stored event that has two or more added fields.
