package obligo.verdicts.pending;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that one record brings for the instances of one epoch. Each is met unless it is
 * listed as a failure.
 */
public final class Decisions {
  /** A verdict of broken or undecided, or a met one that is logged with its trigger. */
  public record Failure(int instance, Verdict verdict, @Nullable Evidence evidence) {}

  /** The evidence of a failure that only closes its instance. Its words are part of the format. */
  public static final Evidence RETRACTED = new Evidence(null, "no instance");

  public final EpochInstances epochInstances;

  /** A bit for each instance of the epoch. */
  public final long[] decided;

  /** The entries that have a decided instance. */
  public final BitSet touched;

  /** By ascending instance, once they are in a report. */
  public final List<Failure> failures = new ArrayList<>();

  public Decisions(EpochInstances epochInstances) {
    this.epochInstances = epochInstances;
    decided = Bits.row(epochInstances.instances());
    touched = new BitSet(epochInstances.size());
  }

  void add(int entry, int instance) {
    decided[instance >>> 6] |= 1L << instance;
    touched.set(entry);
  }

  /** Whether every instance decided here is open, and every failure is one of them, once. */
  boolean areSound() {
    for (int word = 0; word < decided.length; word++) {
      if ((decided[word] & ~epochInstances.open()[word]) != 0) {
        return false;
      }
    }
    int last = -1;
    for (Failure failure : failures) {
      int instance = failure.instance;
      if (instance <= last
          || instance >= epochInstances.instances()
          || !Bits.get(decided, instance)) {
        return false;
      }
      last = instance;
    }
    return true;
  }

  /** Gives the sink every verdict, in the order of the instances. */
  void announce(int node, VerdictSink sink) {
    long epoch = epochInstances.epoch();
    Entries all = epochInstances.entries();
    int failure = 0;
    for (int entry = touched.nextSetBit(0); entry >= 0; entry = touched.nextSetBit(entry + 1)) {
      int index = all.indices()[entry];
      int first = all.firstInstance()[entry];
      int end = all.firstInstance()[entry + 1];
      int toRule = all.firstRule()[entry] - first;
      for (int from = first; from < end; from += 64) {
        for (long bits = Bits.read(decided, from, end); bits != 0; bits &= bits - 1) {
          int instance = from + Long.numberOfTrailingZeros(bits);
          int rule = all.rules()[instance + toRule];
          if (failure < failures.size() && failures.get(failure).instance == instance) {
            Failure failed = failures.get(failure++);
            if (!RETRACTED.equals(failed.evidence)) {
              sink.accept(rule, node, epoch, index, failed.verdict, failed.evidence);
            }
          } else {
            sink.accept(rule, node, epoch, index, Verdict.MET, null);
          }
        }
      }
    }
  }
}
