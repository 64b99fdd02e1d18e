# Who is locked out?

A source by arrival cannot tell a writer that gets 401 from one that is idle, and [W310](bugs/w310-a-revocation-left-no-gap.md) showed two ways to miss it. But a 401 must not be a sign by itself, or a stranger could make gaps. Only the last option was built; the others were weighed by reading.

| Option | Why not, or why |
| --- | --- |
| The leader asks every process for its tokens. | That costs nodes times processes, all the time. |
| A process reports the tokens that vanish from its file. | One that starts with the new file has seen none vanish. |
| Revocations go into the control log. | It changes how every operator revokes, and does not tell two writers at one address apart. |
| Count only the 401s. | A shipper that stops at its first would be missed. |
| Keep the leader's own check, token by token, and add the 401s of tokens that it has seen in use. | Chosen. A stranger's notice finds no such token, and a node has one call at a time from each process. |

Two programs that share an address and a token look like one, so the first's new token seems to replace the old. Their 401s are then the only sign, and a thief's look the same. We count them if they come from that address, since a gap is better than a false verdict. A name in `?writer=` does not count for that, since anybody can give it.

What is left: programs that share a name and a token count as one. A process keeps 128 untold refusals for a node, so a flood of strangers can delay the news of a real one until the leader's own file has changed.
