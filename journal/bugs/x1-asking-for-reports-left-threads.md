# X1: a reader's token could kill any process through `/v1/processes`

Found by the review of `79f4c43`.

**How it showed.** 300 connections repeated `GET /v1/processes?names=y,y,y,...` with a reader's token. In two minutes the process ran out of heap.

**Cause.** Each request started a thread for each of its 64 names, and was answered after 700 ms. Threads that had not had their turn by then stayed in the queue, where nothing counted them.

**Fix.** A thread whose turn has not come when its request is answered leaves the queue (`Turns`). A name is asked once however often it is given, and each counts for 32 KiB of its token's memory for requests.

**Tests.** `TurnsTest`, and `CostOfRequestsTest.aProcessThatIsNamedManyTimesIsAskedOnce`.

**Cost.** A request for 64 processes holds 2 MiB of the quota while it runs.
