# A late rotation hid a missing file from `backtest`

**Found by** a model, by reading [the fix that reads names as times](backtest-took-a-missing-file-for-empty.md), and shown with `backtest` at b7d53136.

**How it showed.** An hourly log had files for 10:00 and 12:00, and the first had a record at 11:00:01. A sale at 11:30 was `broken`, though the file that could show its payment was missing. With that record at 10:59:59 it was `undecided`. The same happened if the newer file had no date.

**Cause.** Both tests of `NamedPeriod` had their limit exactly where real logs lie. A file of over half of the step between two names showed that no file lay between, and an hourly file that is rotated late lasts just over half of two hours. A hole of under an hour showed the same, and that of a missing hour is then just under one.

**Fix.** The file must last over three fifths of the step. The hole must be under four fifths of an hour or a minute, or under 22 hours of a day.

**What is left.** A rotation that is late by over a fifth of its period can still hide a missing file.

**Tests.** `NamedPeriodTest`.

**Cost.** A log that is quiet for most of a period can have a needless gap more often.
