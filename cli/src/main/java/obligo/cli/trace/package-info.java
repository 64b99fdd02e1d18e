/**
 * Reads a folder's {@code trace/} as batches, whether its files hold batches or a source's records.
 */
package obligo.cli.trace;
