/** Batches, topologies and verdicts as JSON and as bytes. */
package obligo.formats;
