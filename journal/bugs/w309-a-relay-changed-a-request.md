# W309: a process that passed a post on changed it

Found by a model that tested `67d68aa7`.

**How it showed.** Ten payments with keys such as `kasse-zürich.log:7` were sent to the leader and again to another process. Twenty were saved, and "paid once" was `broken`. With `"bad": "gap"`, a `deflate` post got 400 at the leader, but 200 and a gap at a relay.

**Cause.** Netty reads each byte of a header as one character, and the JDK's client wrote those in UTF-8. The relay also copied only two headers.

**Fix.** `PassedHeaders` lists the headers that change what a post does, and sends a value that is not plain ASCII in base 64. To refuse such keys would have broken shippers that work at the leader. To copy every header could have passed the limit of 100.

The same mistake was in four more places. Bytes in a URL were re-encoded too, and read as Latin-1 even at the leader; they are now escaped on arrival. A batch from `fetch` lost `Obligo-Added-Fields`, which guards against dropped fields, and the two other headers of ledgers. Its answer lost `Obligo-Time`. And a leader's 401 reached the client with no reason, or as a 503 from a process that had yet to find the leader.

**Test.** `SameAtAnyProcessTest` sends each request to a leader, its replicas and processes with none, and compares the answers.

**Cost.** A leader of 0.3.0 ignores an encoded key from an upgraded relay, so such a post may be saved twice until both are upgraded. A writer whose `?writer=` has unescaped bytes that are not ASCII gets a new name once.
