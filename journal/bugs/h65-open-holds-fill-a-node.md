# H65: open holds fill a node

**Still open.** Under the default core, every open instance with a deadline stays in its node's heap. Once they fill it, the node refuses its ledger, and so all its rules stop until some are decided.
Use the new core, a larger heap, or more nodes.

[The durable path](../the-durable-path.md) has the figures, and is the cure in the new core.
