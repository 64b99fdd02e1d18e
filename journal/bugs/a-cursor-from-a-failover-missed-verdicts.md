# A cursor from a failover missed verdicts

Found by a model that tested the clients after a4497286.

**How it showed.** A follower began just as one partition's leader was killed, and saved its first cursor. After retention had deleted some of that partition's verdicts, it resumed with status 200 and 14,000 of 20,000.

**Cause.** The cursor had no place in that partition, which means the oldest verdict that is kept, whenever that is asked.

**Fix.** If the log has a retention, a read begins only once it has a place in each partition. To refuse such a cursor later would also have refused readers that missed nothing.

**Tests.** `FirstCursorTest`.

**Cost.** With a retention, a new follower gets nothing while a partition is out of reach.
