# H10: sending many small batches again blocked a node's ingest

Found by the review of `79f4c43`.

**How it showed.** An epoch of 60,000 events, one to a line, was saved in a moment. The same request again got 503 after 20 s, each retry queued the same work, and the node took nothing else.
A request that alternated between tiny epochs of two large commands did the same.

**Cause.** `Admission` put the whole epoch together anew for each batch that it compared with it, and for that the journal decoded the whole command that holds the epoch. Only the last command
was kept, and the monitor's reads replaced it too. The journal's writer also went on with requests that had been answered already.

**Fix.** `Admission` first takes what is new, which follows from positions alone. It then compares what is repeated, in the order of its epochs, so it reads the journal forwards: once for the batches' own epochs,
and once for the empty ones that follow them. A request keeps the command that it decoded last. The writer drops a request as soon as it has been answered with 503.

An earlier fix refused a request with 409 once it had gone back over four million events. That was stricter than the contract, and is gone.

**Tests.** `ResendWorkTest` counts the commands that are decoded and the epochs that are read. `AdmissionTest` compares whole requests with a naive journal, and checks that no later batch makes up for a wrong one.

**Cost.** If several batches of a request are wrong, the refusal may name a later one than the first. A request still costs one reading of each saved epoch that it repeats a part of.
