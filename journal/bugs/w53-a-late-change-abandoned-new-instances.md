# W53: a change that started late abandoned new instances

**Problem.** After a look-back of 90 days was added, every later change waited 90 days, and nothing said so. Abandoning takes effect at once, and covers the old form's instances
until the change starts. So a rule that was mended with `--abandon` logged every new instance as `undecided`.

| way | verdict |
| --- | --- |
| abandon only the instances up to the request | the log would have to store that epoch, and versions already logged must replay as they did |
| a start for each rule | the cure for the wait itself, and a larger change |
| **refuse to abandon while a look-back puts the start over 600 epochs away** | built, in the server, so that it holds for every client. `apply` also says how long a change must wait |

Only waits for a look-back count. A node that is merely far behind must still be able to have its backlog abandoned, since that is how it is freed.
So a start that a ledger's leap has put off (U8) is not guarded.
