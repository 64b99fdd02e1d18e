package obligo.engine.hub;

/**
 * Bounds on a router's heap. No answer depends on them.
 *
 * @param fedBytes for what members have fed. Older epochs must be fed again, or forwarded
 * @param batchBytes for open batches, of which those with long windows may take half. Others are
 *     handed back
 * @param lentBytes so much of that holds what has been fed for late owners, while no batch needs it
 */
public record HubLimits(long fedBytes, long batchBytes, long lentBytes) {
  public static final HubLimits USUAL = new HubLimits(256L << 20, 1L << 30);

  public HubLimits(long fedBytes, long batchBytes) {
    this(fedBytes, batchBytes, 0);
  }

  /** More matches than this do not wait for the end of their round. */
  long matches() {
    return fedBytes / 256;
  }
}
