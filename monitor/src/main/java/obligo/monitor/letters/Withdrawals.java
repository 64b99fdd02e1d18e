package obligo.monitor.letters;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The slips that a settler is yet to be told to drop. They wait for each other, because the serial
 * numbers of a few seconds' worth lie close together and take a third of the bits. They stop
 * waiting if the settler is sending sightings that nobody wants.
 */
final class Withdrawals {
  private static final int WAIT_EPOCHS = 48;

  /** What waiting saves on this many pays for one sighting. */
  private static final int WORTH_A_SIGHTING = 4;

  private List<Slip> slips = new ArrayList<>(0);
  private long since;
  private long unwanted;

  boolean isEmpty() {
    return slips.isEmpty();
  }

  void add(Slip slip, long epoch) {
    if (slips.isEmpty()) {
      since = epoch;
      unwanted = 0;
    }
    slips.add(slip);
  }

  void noteUnwantedSighting() {
    unwanted++;
  }

  boolean areRipe(long epoch) {
    return !slips.isEmpty()
        && (epoch - since >= WAIT_EPOCHS
            || slips.size() >= Asks.MOST_OBLIGATIONS
            || unwanted * WORTH_A_SIGHTING > slips.size());
  }

  /** Their serial numbers, descending, for the letter with this number. */
  long[] take(long letter) {
    slips.sort(Comparator.comparingLong(slip -> -slip.serial));
    slips.forEach(slip -> slip.withdrawnIn = letter);
    long[] serials = slips.stream().mapToLong(slip -> slip.serial).toArray();
    slips = new ArrayList<>(0);
    return serials;
  }
}
