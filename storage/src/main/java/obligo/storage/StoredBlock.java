package obligo.storage;

/**
 * Consecutive verdicts of one partition, which numbers them from 0 alike on every replica.
 *
 * @param first the number of its first verdict
 * @param bytes the verdicts, as a verdict block
 */
public record StoredBlock(long first, int count, byte[] bytes) {
  public long end() {
    return first + count;
  }
}
