# kafka-3: old messages were judged by what a source assumed later

Found by a model that attacked the fix of [W303](w303-a-topic-was-read-by-later-settings.md).

**How it showed.** A producer dropped 20 s of ticks and payments, so ten sales were `undecided`. The operator later applied `"ticks": false`, and restored an older backup. The hole was then excused, and the ten were `broken`. A shortened `repeats_within` made a repeat count twice.

**Cause.** Former settings were kept only if a change left a gap, and only decoding asked for them. Besides, a message's time was taken from the later settings alone, so a new `zone` could move it past the change.

**Fix.** Every change of a topic's source keeps the whole former source, whichever member differs. Holes, outages, ids, the end of a loss and the second reading ask `SettingsByTime` for the source of their time. A hole that spans a change is a gap on each side whose settings would not excuse it. It is measured whole, so that a change cannot cut it into two short ones. An id is kept for as long as its own time's settings said, and a longer `repeats_within` applies to those still known at the change.

A gap up to each such change was the other option. It would have been safe, but a restore would have lost all the time since its backup.

**Tests.** In `DroppedRecordsTest`, `aHoleIsJudgedByTheSettingsOfItsTime`, `soIsAnOutageOfTheBrokers` and `anIdIsKeptForAsLongAsTheSettingsOfItsTimeSay`. Also `FormerReadingTest.aLaterZoneDoesNotMoveAnOlderMessagePastTheChange`. No test covers the second reading or the end of a loss across a change.

**Cost.** A laxer setting no longer excuses a pause or an outage from before it was applied. No format has changed.
