/** Stored instances: how they are copied, what they ask and have heard, and how they are judged. */
package obligo.engine.durable.owner;
