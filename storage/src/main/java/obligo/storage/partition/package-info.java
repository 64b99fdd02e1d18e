/** A partition of the verdict log: commands go to its register, and verdicts to its archive. */
package obligo.storage.partition;
