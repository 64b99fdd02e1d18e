/**
 * Reads the checkpoints of the old core, in the terms of the new one. It writes nothing: a monitor
 * reads the old checkpoint at each start, until it has replaced that with one of its own.
 */
package obligo.migration;
