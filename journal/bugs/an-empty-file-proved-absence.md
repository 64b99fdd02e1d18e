# An empty file proved that nothing had happened

Found by a model that wrote 249 variants of a folder's files at 32e096cd: rules, scenarios, topology, sources, and traces as CSV, TSV and JSON.

**How it showed.** Under `"any"`, a node with no file was a gap, but one whose export had failed and left an empty file made sales `broken`.

**Cause.** Such a node was covered for as long as the other nodes' files.

**Fix.** A node none of whose records has a time is a gap throughout, and the report says so. An empty file beside others is refused, which a model that tested this fix found missing.

**Tests.** `ExportedFilesTest.aFileWithNoRecordsProvesNoAbsence` fails without the fix. `TraceTest.silenceAfterAFilesEndIsAbsenceOnlyWhereTheClockSeals` had rested on an empty file. Its file now has one tick, and its assertions are the same.

**The other variants.** A stray word in a scenario was first reported as "this scenario cannot fail", and now is the only mistake. Every other refusal named its line and cause. The remaining different results came from changed values.
Among those is a letter whose accent is a character of its own: texts are equal only if their characters are, as the manual now says.
