/**
 * Passes obligations from many owners on to many settlers, and their answers back, so that nothing
 * is paid for each pair of nodes. For a key at a group it is a rendezvous: the members feed it
 * fingerprints, and it fetches only the events that may have the key. It keeps nothing durable.
 */
package obligo.monitor.router;
