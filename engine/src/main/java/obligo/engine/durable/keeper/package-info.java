/** Answers for a share of a large group, from the keys that its members feed. */
package obligo.engine.durable.keeper;
