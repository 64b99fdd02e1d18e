/**
 * The control log: the one authority on what a cluster is made of, and on which rules hold in which
 * epochs. It has no I/O, threads or clocks.
 *
 * <pre>
 * at each hub:       PartitionReport -> ControlLink -> ControlAnswer
 * at the leader:     ControlServer, which appends ControlRecords
 * at every replica:  ControlState
 * </pre>
 *
 * The invariant: a partition of the verdict log logs only epochs that it has been <b>granted</b>,
 * and a new version of the rules begins after all that is granted. So a change needs no partition's
 * consent, and no partition needs another's. {@code models/grant.pml} checks this.
 */
package obligo.control;
