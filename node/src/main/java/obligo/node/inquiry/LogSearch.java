package obligo.node.inquiry;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.storage.LogPartition;
import obligo.storage.VerdictProbe;
import org.jspecify.annotations.Nullable;

/**
 * Finds the verdicts of one event's instances, or of one epoch's, in a partition. The index leads
 * straight to the broken and undecided ones. A met one may be in any chunk that has its epoch.
 */
public final class LogSearch {
  /** A verdict as the log has it. */
  public record Entry(Verdict verdict, @Nullable Evidence evidence) {}

  private final LogPartition log;
  private final int node;
  private final long epoch;
  private final int index;
  private final BooleanSupplier mayGoOn;
  private boolean hasAllFailures;
  private boolean hasFinished;

  /** The node and the index are as a {@link VerdictSink} has them. */
  public LogSearch(LogPartition log, int node, long epoch, int index, BooleanSupplier mayGoOn) {
    this.log = log;
    this.node = node;
    this.epoch = epoch;
    this.index = index;
    this.mayGoOn = mayGoOn;
  }

  /** The verdicts of these rules, by their numbers. */
  public Map<Integer, Entry> find(Set<Integer> rules) {
    Map<Integer, Entry> found = new HashMap<>();
    var scan =
        new LogScan(
            log,
            (itsNode, _, _) -> itsNode == node,
            (rule, _, _, itsIndex, verdict, evidence) -> {
              if (itsIndex == index && rules.contains(rule)) {
                found.put(rule, new Entry(verdict, verdict == Verdict.MET ? null : evidence));
              }
            },
            () -> found.size() < rules.size() && mayGoOn.getAsBoolean());
    List<Long> key = List.of(VerdictProbe.keyOfInstance(node, epoch, index));
    hasAllFailures = scan.forward(new VerdictProbe(VerdictProbe.UNMET, epoch, epoch, List.of(key)));
    hasFinished =
        hasAllFailures && scan.forward(new VerdictProbe(Set.of(Verdict.MET), epoch, epoch));
    return found;
  }

  /** Whether it has read all that may hold a broken or undecided verdict of the event. */
  boolean hasAllFailures() {
    return hasAllFailures;
  }

  /** The same for the met ones too. */
  boolean hasFinished() {
    return hasFinished;
  }
}
