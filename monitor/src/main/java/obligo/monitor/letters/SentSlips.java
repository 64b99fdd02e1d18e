package obligo.monitor.letters;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The slips that a settler may still answer, by serial number. */
final class SentSlips {
  private static final class Letter {
    final long firstSerial;
    final @Nullable Slip[] slips;
    int left;

    Letter(long firstSerial, @Nullable Slip[] slips) {
      this.firstSerial = firstSerial;
      this.slips = slips;
      this.left = slips.length;
    }

    boolean holds(long serial) {
      return serial >= firstSerial && serial < firstSerial + slips.length;
    }
  }

  private final TreeMap<Long, Letter> letters = new TreeMap<>();
  private final Deque<Slip> lingering = new ArrayDeque<>(0);
  private @Nullable Letter lastUsed;
  private long serials;
  private long exposed;

  boolean isEmpty() {
    return letters.isEmpty();
  }

  long serials() {
    return serials;
  }

  /** How many fingerprints the settler holds that have met no key yet, and so could meet any. */
  long exposed() {
    return exposed;
  }

  void noteSighted(Slip slip) {
    exposed -= slip.exposed ? 1 : 0;
    slip.exposed = false;
  }

  /** Gives these slips the next serial numbers. */
  void add(List<Slip> slips) {
    if (!slips.isEmpty()) {
      letters.put(serials, new Letter(serials, slips.toArray(Slip[]::new)));
      for (Slip slip : slips) {
        slip.serial = serials++;
        slip.exposed = slip.isFingerprint();
        exposed += slip.exposed ? 1 : 0;
      }
    }
  }

  @Nullable Slip get(long serial) {
    Letter letter = letterOf(serial);
    return letter == null ? null : letter.slips[(int) (serial - letter.firstSerial)];
  }

  /** Those whose answers are still of use. */
  List<Slip> live() {
    List<Slip> live = new ArrayList<>();
    for (Letter letter : letters.values()) {
      Arrays.stream(letter.slips)
          .filter(slip -> slip != null && slip.obligation != null)
          .forEach(live::add);
    }
    return live;
  }

  /** Its answers are of no more use. */
  void retire(Slip slip) {
    if (slip.isFingerprint() && !slip.isSpent()) {
      lingering.add(slip);
    } else {
      remove(slip);
    }
  }

  void dropSpent() {
    while (!lingering.isEmpty() && lingering.element().isSpent()) {
      remove(lingering.remove());
    }
  }

  private void remove(Slip slip) {
    noteSighted(slip);
    Letter letter = Objects.requireNonNull(letterOf(slip.serial));
    letter.slips[(int) (slip.serial - letter.firstSerial)] = null;
    if (--letter.left == 0) {
      letters.remove(letter.firstSerial);
    }
  }

  private @Nullable Letter letterOf(long serial) {
    if (lastUsed == null || !lastUsed.holds(serial)) {
      Map.Entry<Long, Letter> found = letters.floorEntry(serial);
      lastUsed = found != null && found.getValue().holds(serial) ? found.getValue() : null;
    }
    return lastUsed;
  }
}
