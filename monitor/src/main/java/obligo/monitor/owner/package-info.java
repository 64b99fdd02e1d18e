/**
 * Progresses instances. {@link obligo.monitor.owner.InstanceEvaluator} is the one engine: it asks
 * for what a formula reads, and progresses it as answers come. It runs a node's triggered
 * instances, a hub's rules of {@code on epoch} and {@code on start}, and the subformulas that
 * others send.
 */
package obligo.monitor.owner;
