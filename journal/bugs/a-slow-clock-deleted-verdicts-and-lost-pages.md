# A slow clock deleted verdicts, and lost pages

Found by a model that tested the clients after a4497286.

**How it showed.** A replica fetched its archive while its clock was eight days behind. Once that was mended, it deleted 18,000 of 30,000 fresh verdicts. An alerter whose clock was six minutes behind paged nobody, and looked healthy.

**Cause.** Files are dated by the machine's clock. Alertmanager takes an alert that has already ended by its own clock, and tells nobody.

**Fix.** While a process's clock is minutes behind its peers', it dates its files of verdicts by their time. The alerter moves each alert's times by the difference that the `Date` of Alertmanager's answers shows, and sends again when that changes.

**Tests.** `VerdictExpiryTest`, `AlertmanagersTest`.

**What is left.** By reading: a process that is killed within a second of writing a file, and starts again with its clock mended, keeps that file's false date.

**Cost.** While its clock is that slow, which `status` reports, a process deletes nothing for its age, and its verdicts' age then counts afresh.
