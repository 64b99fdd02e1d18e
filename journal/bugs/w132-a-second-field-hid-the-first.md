# W132: declaring a second field hid the first

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** While further fields were declared, 133 of 545 sales that were saved with a fee were `broken`.

**Cause.** A process can hear of a field, and save it, before its monitor does. `EventForms` read a form that it did not know as the first form, which has no added field at all.

**Fix.** Fields are only added at the end, so the reader keeps all that it knows of a longer form. The other option was to make the monitor wait for the form. It would wait for ever for one that a loss of the control log has undone.

**What is left.** By reading: after `accept-loss` of the control log has undone fields, and fewer others have been declared, an old event can show an undone value under the new name in `find`. `apply` lets no rule read the new field in those epochs.

**Tests.** `EventFormsTest.aReaderKeepsTheFieldsThatItKnowsOfALaterForm`.

**Cost.** None.
