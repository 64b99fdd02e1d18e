/** Gives each record an epoch and an index, drops repeats, and keeps what is not sealed yet. */
package obligo.sources.batches;
