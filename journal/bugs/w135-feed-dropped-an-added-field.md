# W135: a running feed dropped an added field

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** A field was declared during `feed --pace`, and then a rule that reads it. Sales that the trace gave a fee were `broken`.

**Cause.** `feed` reads the trace under the declarations of its start, and sends binary batches. The node took those for whole, and noted that it saves the field.

**Fix.** `feed` says in the header `Obligo-Added-Fields` how many added fields it knew. The node treats such a request as it does JSON, and refuses it if it knows more. `feed` then reads the trace again, and goes on where it was. The fingerprint could not serve for this, since a ledger that merely lacks the field must go on ([H107](h107-a-field-stopped-java-ledgers.md)).

**Tests.** `SendersAndNewFieldsTest.aFeedSavesTheField`.

**Cost.** One more pass over the trace for each declaration. The `feed` of 0.2.0 sends no such header.
