package obligo.monitor.letters;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The slips that a settler may still answer, by serial number. */
final class SentSlips {
  private static final int PAD_BITS = 6;
  private static final int PAD = 1 << PAD_BITS;

  /** Those of a run of serial numbers. */
  private static final class Pad {
    final @Nullable Slip[] slips = new Slip[PAD];
    int left;
  }

  private final Long2ObjectOpenHashMap<Pad> pads = new Long2ObjectOpenHashMap<>(0);
  private final Deque<Slip> lingering = new ArrayDeque<>(0);
  private long serials;
  private long exposed;
  private int lingeringDeclined;

  boolean isEmpty() {
    return pads.isEmpty();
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
    for (Slip slip : slips) {
      Pad pad = pads.computeIfAbsent(serials >> PAD_BITS, _ -> new Pad());
      pad.slips[(int) serials & (PAD - 1)] = slip;
      pad.left++;
      slip.serial = serials++;
      slip.exposed = slip.isFingerprint();
      exposed += slip.exposed ? 1 : 0;
    }
  }

  @Nullable Slip get(long serial) {
    Pad pad = pads.get(serial >> PAD_BITS);
    return pad == null ? null : pad.slips[(int) serial & (PAD - 1)];
  }

  /** Those whose answers are still of use. */
  List<Slip> live() {
    List<Slip> live = new ArrayList<>();
    for (long number : pads.keySet().longStream().sorted().toArray()) {
      Arrays.stream(pads.get(number).slips)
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

  /**
   * The settler has dropped one that lingers. Those before it may linger for as long as a ledger is
   * silent, so it cannot wait for them.
   */
  void noteLingeringDeclined() {
    lingeringDeclined++;
  }

  void dropSpent() {
    if (lingeringDeclined > lingering.size() / 2) {
      lingeringDeclined = 0;
      lingering.stream().filter(Slip::isSpent).forEach(this::remove);
      lingering.removeIf(Slip::isSpent);
    }
    // They are counted first, in a loop that is short enough to fetch many at once.
    int spent = 0;
    for (var oldest = lingering.iterator(); oldest.hasNext() && oldest.next().isSpent(); ) {
      spent++;
    }
    for (; spent > 0; spent--) {
      remove(lingering.remove());
    }
  }

  private void remove(Slip slip) {
    noteSighted(slip);
    Pad pad = pads.get(slip.serial >> PAD_BITS);
    pad.slips[(int) slip.serial & (PAD - 1)] = null;
    if (--pad.left == 0) {
      pads.remove(slip.serial >> PAD_BITS);
    }
  }
}
