/**
 * Pools make a keyed atom at a large group cheap. Instead of every obligation going to every
 * member, obligations and the fields that they test meet at a hub chosen by the key.
 *
 * <p>A pool only ever saves bytes. It keeps nothing durable, and whenever it is slow, gone or not
 * worth its cost, owners ask the members themselves.
 */
package obligo.monitor.pool;
