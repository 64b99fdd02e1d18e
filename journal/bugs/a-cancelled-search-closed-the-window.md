# A cancelled search closed the window for good

Found by the crossed simulator, in seed 76130771, which a model ran. It came with [the window](../a-window-for-searches.md), and was never released.

**How it showed.** After its hub had failed over, a node opened no further instance that searches a group. Its status named nothing that it waited for.

**Cause.** A session that restarts tells each of its batches that the hub's answers are void. The first one's listener gave up its slab, and so cancelled the second, which was then told all the same.
The window took that as the start of a new asking, and waited for a receipt that could never come. An owner's own hub never counts as absent.

**Fix.** A cancelled batch hears nothing more, as `Peers.Inquiry` has always promised. That holds too if its own listener cancels it between the voiding and the next answer.

**Test.** `SessionsTest.aBatchThatIsCancelledWhileOthersAreVoidedHearsNothingMore`.
