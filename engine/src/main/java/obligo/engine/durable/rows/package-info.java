/**
 * What all roles of the durable path share: its settings, its small rows, and how it asks peers.
 */
package obligo.engine.durable.rows;
