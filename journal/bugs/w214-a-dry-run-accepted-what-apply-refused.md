# W214: a dry run accepted what `rules apply` refused

Found by a model that changed rules at 2ac8620d.

**How it showed.** `--dry-run` exited with 0 for a changed rule that looked much further back, which the real command refused.

**Cause.** That refusal came from the control log's server, which a dry run never asks. The command also made three checks of its own only after a dry run had returned: for `--allow-late-start`, for `--machine`, and for a new node's process without `--data`.

**Fix.** A dry run works out the wait from the grants that the control log has made so far, with the server's own code. The command makes all its checks first.

**Test.** `RuleChangeTest`.
