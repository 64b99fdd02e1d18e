/** Stored obligations, and the answers that one owner gets about them. */
package obligo.engine.durable.settler;
