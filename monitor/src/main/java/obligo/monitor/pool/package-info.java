/**
 * Pools make a keyed atom cheap where asking its nodes is not: at a large group, or at any of very
 * many nodes. The nodes feed the fields that the atom tests to a hub, and owners ask the hub.
 *
 * <p>A pool only ever saves bytes and work. It keeps nothing durable, and its {@link
 * obligo.monitor.pool.Roll} says for which members and epochs it speaks. About all others, owners
 * ask the members themselves.
 */
package obligo.monitor.pool;
