# A gap that was told ahead of its cursor left an instance open for ever

Found by the crossed simulator, in 2 of 10,000 seeds (76105001 and 76108857), which a model ran.

**How it showed.** All members of a large group had closed, and a stored instance with no deadline never got its `undecided`.

**Cause.** No deadline stands for a close. An owner reviews all its rows when it hears of a new gap, and so the cursor must then cover that gap.
But a keeper searches a new row's past through the hubs, and passed on all the gaps that they knew. One could be the close of a member that the keeper had not yet heard so far. When its cursor got there, the gap was no news.
That was possible in 0.3.0. It became likelier when [closed groups](../one-frontier-for-a-group.md) came to be searched through the hubs.

**Fix.** A feed tells a search's gaps only as far as it has come itself. It meets the rest later.

**Test.** `CloseAheadOfKeepersTest`.
