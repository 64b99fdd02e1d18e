package obligo.monitor.settler;

import java.util.Arrays;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.monitor.obligation.KeyDensity;

/** Measures how many events a node has, and how many keys a fingerprint must be told apart from. */
final class DensityMeter {
  private static final int SMOOTHING_EPOCHS = 8;

  private int[] byType = new int[0];
  private int epochs;
  private double events;
  private double commonest;
  private KeyDensity current = KeyDensity.UNKNOWN;

  void add(Batch epoch, int stateKeys) {
    int most = 0;
    Arrays.fill(byType, 0);
    for (Event event : epoch.events()) {
      int place = event.type() + 1; // An undeclared event has the type -1.
      byType = place < byType.length ? byType : Arrays.copyOf(byType, 2 * place + 1);
      most = Math.max(most, ++byType[place]);
    }
    epochs = Math.min(epochs + 1, SMOOTHING_EPOCHS);
    events += (epoch.events().size() - events) / epochs;
    commonest += (most - commonest) / epochs;
    current =
        new KeyDensity(bits(commonest, current.eventBits()), bits(stateKeys, current.stateBits()));
  }

  double eventsAnEpoch() {
    return events;
  }

  KeyDensity current() {
    return current;
  }

  /** It stays as it was while that is near, since each change is told to every peer. */
  private static int bits(double count, int before) {
    double exact = Math.log(Math.max(1, count)) / Math.log(2);
    return Math.abs(exact - before) < 0.8 ? before : (int) Math.round(exact);
  }
}
