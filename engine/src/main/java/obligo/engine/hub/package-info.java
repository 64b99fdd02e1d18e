/**
 * Answers obligations about groups of nodes, at a hub. Start at {@link obligo.engine.hub.Router}.
 * It keeps nothing durable, and reaches nodes only by asking them.
 */
package obligo.engine.hub;
