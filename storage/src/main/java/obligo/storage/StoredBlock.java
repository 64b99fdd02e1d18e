package obligo.storage;

/**
 * Consecutive verdicts of one partition, which numbers them from 0 alike on every replica.
 *
 * @param first the number of its first verdict
 * @param history their {@linkplain obligo.formats.LogPosition history id}
 * @param bytes the verdicts, as a verdict block
 */
public record StoredBlock(long first, int count, int history, byte[] bytes) {
  public long end() {
    return first + count;
  }
}
