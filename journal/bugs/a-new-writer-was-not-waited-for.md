# A new writer of `"any"` was not waited for

Found by a model that tested the clients at 32e096cd, and by the fault check (`pause --sources http`, seed 750921, on overloaded cores).

**How it showed.** A writer that had posted twelve times, in bursts of three, was cut off and left no gap, so a paid sale was `broken`. In the fault run, answers took seconds from the start. One writer was still sending its first post again when the other got through, and 23 epochs were sealed without its events.

**Cause.** A post within 2 s of the last added only those milliseconds to its writer's run. And a writer that is held up by the source cannot post often enough to become known.

**Fix.** Every post of a newcomer counts as one of the six. One that sends a post again is waited for at once, for up to `max_lateness`, and any further post makes it known.
Our first fix guessed a repeat from its times, and kept a writer that only repeated from ever becoming known. A model that tested it found both faults.

**Tests.** Three cases of `NewWritersTest` fail without the fix.

**Cost.** Six quick posts now make a writer known, as the manual had said. A single post that had to be sent again can delay its node's verdicts by `max_lateness`.
