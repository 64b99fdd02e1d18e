package obligo.engine.hub;

/**
 * Bounds on a router's heap. No answer depends on them.
 *
 * @param fedBytes for what members have fed. Obligations about older epochs are forwarded
 * @param batchBytes for open batches, of which those with long windows may take half. Others are
 *     handed back
 */
public record HubLimits(long fedBytes, long batchBytes) {
  public static final HubLimits USUAL = new HubLimits(256L << 20, 1L << 30);

  /** More matches than this do not wait for the end of their round. */
  long matches() {
    return fedBytes / 256;
  }
}
