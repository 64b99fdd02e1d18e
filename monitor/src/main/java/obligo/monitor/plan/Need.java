package obligo.monitor.plan;

import static obligo.model.Epochs.FOREVER;

/**
 * Which sightings of an atom a formula cannot do without.
 *
 * @param first the first epoch that it reads, counted from the instance's own
 * @param enough how many sightings settle it; for {@link Order#EACH_EPOCH}, how many in one epoch
 * @param everyMark whether it needs a progress mark in every epoch, and not just at its deadlines
 */
public record Need(long first, long last, Order order, int enough, boolean everyMark) {
  /** Windows up to this long are cheap to watch, even for longer than some rule needs. */
  private static final int SHORT_EPOCHS = 128;

  private static final int MANY_SIGHTINGS = 32;

  /** Which sightings count towards {@link #enough}. */
  public enum Order {
    EARLIEST,
    LATEST,
    EACH_EPOCH
  }

  /** Needs with equal families are served by one probe. */
  record Family(int lengthClass, boolean past, Order order, long nearEnd) {}

  Family family() {
    boolean past = first < 0 && last <= 0;
    long length = last < FOREVER ? last - first : FOREVER;
    if (length <= SHORT_EPOCHS) {
      return new Family(0, past, Order.EACH_EPOCH, 0);
    }
    int sixteenfolds = Long.numberOfTrailingZeros(Long.highestOneBit(length / SHORT_EPOCHS)) / 4;
    return new Family(1 + sixteenfolds, past, order, order == Order.EACH_EPOCH ? 0 : nearEnd());
  }

  /** The earliest n sightings from one start serve every deadline, and likewise the latest n. */
  Need merge(Need other) {
    boolean alike = order == other.order && nearEnd() == other.nearEnd();
    return new Need(
        Math.min(first, other.first),
        Math.max(last, other.last),
        alike ? order : Order.EACH_EPOCH,
        Math.max(enough, other.enough),
        everyMark || other.everyMark);
  }

  /** Whether a key that repeats would be sighted many times before there are enough. */
  boolean isLarge() {
    return enough >= MANY_SIGHTINGS
        || (order == Order.EACH_EPOCH && last - first >= MANY_SIGHTINGS);
  }

  /** Whether the sightings for this need are all that the other needs too. */
  boolean covers(Need other) {
    return equals(merge(other));
  }

  private long nearEnd() {
    return order == Order.LATEST ? last : first;
  }
}
