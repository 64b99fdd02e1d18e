/** The words that every other module shares: events, batches, topologies and verdicts. */
package obligo.model;
