package obligo.monitor.settler;

import obligo.monitor.obligation.KeyDensity;

/** Measures how many events a node has, and how many keys a fingerprint must be told apart from. */
final class DensityMeter {
  private static final int SMOOTHING_EPOCHS = 8;

  private int epochs;
  private double events;
  private double commonest;
  private KeyDensity current = KeyDensity.UNKNOWN;

  void add(EventsByType epoch, int stateKeys) {
    epochs = Math.min(epochs + 1, SMOOTHING_EPOCHS);
    events += (epoch.batch().events().size() - events) / epochs;
    commonest += (epoch.mostOfOneType() - commonest) / epochs;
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
