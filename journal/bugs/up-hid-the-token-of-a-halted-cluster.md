# `status` and `accept-loss` could not be run on a halted cluster of `up`

Found by a model that tested the operator's tools at 67d68aa7.

**How it showed.** A partition had lost its data. Both commands said that `token` is written once the cluster serves, which it never would without them.

**Cause.** That file is also the sign by which clients know that the cluster serves.

**Fix.** While it is withheld, commands use the same token from `secrets/operator.token`.

**Test.** `DataFolderTest.commandsHaveTheTokenOfAClusterThatDoesNotServeYet`.

**Cost.** A command on a stopped cluster now finds that out by calling it. `up` still gives up after two minutes, so the loss must be accepted within those.
