# Changing a process's port stopped its Kafka source

**Found by.** A model that tested the operator's tools at 32e096cd.

**How it showed.** The port was changed as the manual says. The process came back and led its node, but its topic was not read in two minutes.

**Cause.** The connector read the addresses only when it started.

**Fix.** Whenever none of its machine's processes takes a post, it looks whether the deployment file has changed. It keeps the earlier addresses too, since a process moves only when it restarts. A sink takes the present addresses each time that it begins.

**Test.** `LocalLeaderTest`.

**Cost.** A connector that stands by looks at that file four times a second for each node.
