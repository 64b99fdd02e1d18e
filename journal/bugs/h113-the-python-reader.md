# H113, W155, W159: the Python reader

Found by a model that tested the clients at e2d2d397.

**How it showed.** A read never left a paused process. A quiet follower died at its third restart, or got 410 though it had missed nothing. Decimals were rounded, and an accepted loss was not named.

**Cause.** An idle stream sent one space a minute, so the client had to wait 90 s for a silent process, and its cursor moved only with a verdict. It parsed decimals as floats, and ignored a header.

**Fix.** With `Prefer: progress`, a quiet stream gives its cursor every 2 s. It must be asked for, since earlier readers take every line for a verdict. The client leaves a process after 10 s of silence, gives a `Decimal`, and logs a loss.

**Tests.** `PythonClientTest`.
