/**
 * Tracks which instances are open, and gets the verdict of each into the log exactly once. It has
 * no I/O, threads or clocks.
 *
 * <pre>
 * at the owner:      PendingInstances -> RecordCodec -> VerdictProducer
 * at its hub:        VerdictLogServer, which proposes commands to the log
 * at every replica:  VerdictStateMachine -> OwnerState -> its copy of PendingInstances
 * </pre>
 *
 * An owner's <b>pending set</b> is its open instances, kept as one <b>pending epoch</b> for each
 * epoch that has any. A <b>record</b> reports changes to it. Only the holder of the owner's
 * <b>lease</b> may send records, and each lease has a higher <b>fencing token</b> than the last.
 *
 * <p>This package is that protocol, and a partition's dealings with the control log. It depends on
 * {@code records}, {@code pending} and {@code triggers}, in that order.
 */
package obligo.verdicts;
