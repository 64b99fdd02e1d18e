/** The index of a node's events in its store, which answers long look-backs and backlogs. */
package obligo.engine.durable.history;
