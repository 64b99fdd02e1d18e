# The last check

It has not been run yet. [The runs before it](fault-runs-before-the-last-check.md) have each promise's latest result.
