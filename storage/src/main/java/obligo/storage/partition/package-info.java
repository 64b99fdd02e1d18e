/**
 * A partition of the verdict log: commands go to its state machine, and verdicts to its archive.
 */
package obligo.storage.partition;
