/**
 * Answers obligations from one node's journal. Start at {@link obligo.engine.settler.Settler}. It
 * knows nothing of instances, sessions or other nodes.
 */
package obligo.engine.settler;
