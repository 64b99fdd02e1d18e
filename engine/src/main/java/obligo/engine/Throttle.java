package obligo.engine;

/**
 * Says how far an owner may start instances. A new version of the rules can only begin after every
 * epoch that any owner has started, so an owner must not follow one ledger's clock into the future.
 * Starting an instance later never changes its verdict. A node still answers about all its epochs.
 */
@FunctionalInterface
public interface Throttle {
  Throttle NONE = (_, available) -> available;

  /**
   * The epoch before which instances may be started now. It is at most {@code available}. An owner
   * that is held back asks again every epoch or two.
   *
   * @param started the first epoch whose instances it has not started
   * @param available the first epoch that has not ended
   */
  long allow(long started, long available);
}
