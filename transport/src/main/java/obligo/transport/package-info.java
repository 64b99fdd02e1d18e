/**
 * Delivers messages between monitors once and in order, over a wire that may lose, repeat and
 * reorder packets. It is the only layer that sends obligations and answers again, and it does not
 * look inside them.
 */
package obligo.transport;
