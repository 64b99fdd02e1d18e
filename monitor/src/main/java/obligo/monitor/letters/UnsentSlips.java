package obligo.monitor.letters;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import obligo.model.Field;
import obligo.model.Prefetch;
import obligo.monitor.Tuning;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.owner.Obligation;
import obligo.monitor.plan.Question;
import obligo.monitor.settler.Watch;

/** The slips that wait for a letter, and how each letter's keys are to travel. */
final class UnsentSlips {
  /**
   * A settler reads a letter's epochs back from its journal in one go, so they must lie close:
   * within this many, or a part of the window that it has to read in any case.
   */
  private static final int EPOCHS_A_LETTER = 16;

  private static final int TEXT_A_LETTER = 1 << 20;
  private static final int MOST_EPOCHS_A_LETTER = 512;

  /** About one letter of answers in two to this power has a fingerprint that met another key. */
  private static final int MARGIN_BITS = 8;

  private static final int EPOCHS_AN_ANSWER = 2;

  /**
   * While a long window fills, few fingerprints are exposed yet. But of the new ones, as large a
   * part may stay so as of all before them.
   */
  private static final int LEAST_PART_OF_WINDOW = 8;

  private static final int KEYS_TRIED = 6;
  private static final int LONGEST_FINGERPRINT = 56;
  private static final long LONGEST_EXPOSURE_EPOCHS = 1 << 16;

  private static final Comparator<Slip> BY_HASH =
      (left, right) -> Long.compareUnsigned(left.keyHash(), right.keyHash());

  private record Kind(Question question, long anchor, long resume, boolean needsWholeKey) {}

  private final int fingerprintSetting;
  private final List<Slip> slips = new ArrayList<>();
  private final Series.ByFields trials = new Series.ByFields();
  private int dropped;

  UnsentSlips(int fingerprintSetting) {
    this.fingerprintSetting = fingerprintSetting;
  }

  int size() {
    return slips.size() - dropped;
  }

  void add(Slip slip) {
    slips.add(slip);
  }

  /** One of them has lost its obligation. */
  void noteDropped() {
    if (++dropped > slips.size() / 2) {
      purge();
    }
  }

  /**
   * The groups of the next letter, oldest epochs first.
   *
   * @param abridged whether each question travels as its abridgement
   */
  List<Asks.Group> take(int rateBits, SentSlips sent, boolean abridged) {
    purge();
    long sum = 0;
    for (Slip slip : slips) {
      sum += epochOf(slip) + slip.trigger().words().length;
    }
    Prefetch.keep(sum);
    slips.sort(Comparator.comparingLong(UnsentSlips::epochOf));
    int count = 0;
    long span = slips.isEmpty() ? 0 : spanFrom(slips.getFirst());
    long text = 0;
    while (count < Math.min(slips.size(), Asks.MOST_OBLIGATIONS)
        && text < TEXT_A_LETTER
        && epochOf(slips.get(count)) - epochOf(slips.getFirst()) < span) {
      text += slips.get(count++).textLength();
    }
    Map<Kind, List<Slip>> kinds = new LinkedHashMap<>();
    for (Slip slip : slips.subList(0, count)) {
      Obligation obligation = Objects.requireNonNull(slip.obligation);
      slip.abridged = abridged;
      Kind kind =
          new Kind(
              abridged ? obligation.question().abridgement().travelling() : obligation.question(),
              obligation.anchor(),
              resumeOf(obligation),
              slip.needsWholeKey);
      kinds.computeIfAbsent(kind, _ -> new ArrayList<>()).add(slip);
    }
    slips.subList(0, count).clear();
    List<Asks.Group> groups = new ArrayList<>();
    for (var entry : kinds.entrySet()) {
      Kind kind = entry.getKey();
      List<Slip> alike = entry.getValue();
      sortByValues(alike, kind.question);
      int bits = fingerprintBits(kind, alike, count, sent, rateBits);
      Watch.Asked asked = new Watch.Asked(kind.question, kind.anchor, kind.resume, bits);
      if (bits != Watch.WHOLE) {
        Sorting.sort(alike, slip -> slip.keyHash() ^ Long.MIN_VALUE, BY_HASH);
      }
      alike.forEach(slip -> slip.asked = asked);
      groups.add(new Asks.Group(asked, alike));
    }
    return groups;
  }

  /**
   * A fingerprint must tell its key from all the settler's events until it meets its own, and do so
   * for every obligation in a letter. Sorting gives back the bits spent on the latter.
   */
  private int fingerprintBits(
      Kind kind, List<Slip> alike, int inLetter, SentSlips sent, int rateBits) {
    Question question = kind.question;
    if (kind.needsWholeKey
        || question.strand().key().isEmpty()
        || fingerprintSetting == Tuning.WHOLE_KEYS) {
      return Watch.WHOLE;
    }
    if (fingerprintSetting != Tuning.ADAPTIVE) {
      return Math.min(fingerprintSetting, LONGEST_FINGERPRINT);
    }
    long window = Math.min(question.last() - question.first() + 1, LONGEST_EXPOSURE_EPOCHS);
    double lasting = (double) (sent.exposed() + inLetter) / (sent.serials() + inLetter);
    long exposure =
        Math.max(
            EPOCHS_AN_ANSWER * (sent.exposed() + inLetter),
            (long) (lasting * window * inLetter / LEAST_PART_OF_WINDOW));
    int bits = rateBits + bitsOf(exposure) + MARGIN_BITS;
    long saved = (long) inLetter * (wholeKeyBits(question, alike) - bits + bitsOf(inLetter));
    boolean worthADigest = saved > 3L * Byte.SIZE * Values.DIGEST_BYTES / 2;
    return rateBits != Answers.UNKNOWN_RATE && worthADigest && bits <= LONGEST_FINGERPRINT
        ? bits
        : Watch.WHOLE;
  }

  /** Serial ids seldom come quite in order, and any values are nearer each other once sorted. */
  private static void sortByValues(List<Slip> alike, Question question) {
    List<Field> key = question.strand().key();
    List<Field> fields = key.isEmpty() ? question.parameters() : key;
    if (alike.size() > 1 && question.keysRepeat()) {
      alike.sort((left, right) -> Values.compare(left.trigger(), right.trigger(), fields));
    }
  }

  /** By trial on the last few. The first of several only sets the scene for the others. */
  private long wholeKeyBits(Question question, List<Slip> alike) {
    Series keys = trials.of(question.strand().key());
    int from = Math.max(0, alike.size() - KEYS_TRIED);
    if (alike.size() > 1) {
      keys.write(alike.get(from++).trigger(), new BitWriter());
    }
    BitWriter out = new BitWriter();
    alike.subList(from, alike.size()).forEach(slip -> keys.write(slip.trigger(), out));
    return out.bits() / (alike.size() - from);
  }

  private void purge() {
    if (dropped > 0) {
      slips.removeIf(slip -> slip.obligation == null);
      dropped = 0;
    }
  }

  /** The logarithm, rounded down. */
  static int bitsOf(long number) {
    return Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(number));
  }

  /** The same for all that have had no answer yet, so that they share a group. */
  private static long resumeOf(Obligation obligation) {
    return obligation.resume() > Math.max(0, obligation.anchor() + obligation.question().first())
        ? obligation.resume()
        : 0;
  }

  private static long spanFrom(Slip first) {
    long window = Objects.requireNonNull(first.obligation).last() - epochOf(first);
    return Math.clamp(window / 4, EPOCHS_A_LETTER, MOST_EPOCHS_A_LETTER);
  }

  private static long epochOf(Slip slip) {
    Obligation obligation = Objects.requireNonNull(slip.obligation);
    return Math.max(obligation.anchor(), obligation.resume());
  }
}
