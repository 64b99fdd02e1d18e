package obligo.language;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.PerNodeBytes;
import obligo.model.Epochs;
import obligo.model.PerNode;

/**
 * A long look-back is kept only by the journals that it reads. These are the waits of a change for
 * the other journals, on top of those in its {@link LookBacks}, which hold for the longest journal.
 *
 * @param before how far back each journal is kept for the version before. No journal is kept
 *     further than {@link LookBacks#before}, whatever this says
 * @param ofVersion what the whole version waits for
 * @param ofRules by number, the rules that wait by themselves
 */
public record Shortfalls(PerNode before, Wait ofVersion, SortedMap<Integer, Wait> ofRules) {
  /** All journals are equally long. */
  public static final Shortfalls NONE =
      new Shortfalls(PerNode.everywhere(Epochs.FOREVER), Wait.NONE, Collections.emptySortedMap());

  /** Until so many epochs after a change's notice, and at least until an epoch. */
  public record Wait(long epochs, long until) {
    static final Wait NONE = new Wait(0, 0);

    long endAfter(long notice) {
      return Math.max(until, Epochs.plus(notice, epochs));
    }

    private Wait and(Wait other) {
      return new Wait(Math.max(epochs, other.epochs), Math.max(until, other.until));
    }

    private static Wait read(ByteReader in) {
      return new Wait(in.readAtMost(Epochs.FOREVER), in.readAtMost(Epochs.FOREVER));
    }

    private void write(ByteWriter out) {
      out.writeVarint(epochs);
      out.writeVarint(until);
    }
  }

  /**
   * Who waits is decided as in {@link LookBacks#between}.
   *
   * @param before has the longest look-back for the nodes that the base does not list
   * @param ofBase for the number of a rule of the base, how far back it reads each journal
   * @param ofNext the same for the next rule set
   */
  public static Shortfalls between(
      Rulebook.Version base,
      PerNode before,
      IntFunction<PerNode> ofBase,
      RuleSet next,
      IntFunction<PerNode> ofNext) {
    PerNode keptFrom = base.starts().keptFromByNode();
    int nodes = Math.max(before.count(), keptFrom.count());
    if (nodes == 0 && keptFrom.rest() == base.starts().keptFrom()) {
      return NONE;
    }
    Map<String, Integer> oldNumbers = new HashMap<>();
    base.ruleSet().rules().forEach(rule -> oldNumbers.put(rule.name(), oldNumbers.size()));
    Wait ofVersion = Wait.NONE;
    SortedMap<Integer, Wait> ofRules = new TreeMap<>();
    for (int number = 0; number < next.rules().size(); number++) {
      Rule rule = next.rules().get(number);
      Integer old = oldNumbers.get(rule.name());
      if (rule.trigger() instanceof Trigger.OnStart
          && old != null
          && rule.meansTheSameAs(base.ruleSet().rules().get(old))) {
        continue;
      }
      PerNode reads = ofNext.apply(number);
      Wait wait = Wait.NONE;
      boolean holdsAll = rule.trigger() instanceof Trigger.OnStart;
      long most = 0;
      // A rule that has begun never waits again for what it read then.
      PerNode hasRead =
          old == null || holdsAll || base.starts().isLate(old)
              ? PerNode.everywhere(0)
              : ofBase.apply(old);
      for (int node = 0; node < next.topology().nodes().size(); node++) {
        long first = keptFrom.of(node);
        long kept = first == 0 ? before.of(node) : Math.min(before.of(node), base.start() - first);
        if (reads.of(node) > Math.max(kept, hasRead.of(node))) {
          long epochs = Math.max(0, reads.of(node) - before.of(node));
          wait = wait.and(new Wait(epochs, RuleStarts.firstEpoch(first, reads.of(node), 0)));
          most = Math.max(most, reads.of(node) - kept);
          holdsAll |= old != null && reads.of(node) > ofBase.apply(old).of(node);
        }
      }
      if (holdsAll || (old == null && most <= LookBacks.LONG_WAIT_EPOCHS)) {
        ofVersion = ofVersion.and(wait);
      } else if (most > 0) {
        ofRules.put(number, wait);
      }
    }
    return new Shortfalls(before, ofVersion, ofRules);
  }

  Shortfalls withoutWaits() {
    return new Shortfalls(before, Wait.NONE, Collections.emptySortedMap());
  }

  /** How many epochs further back the new rules read some journal than the old. */
  long extra() {
    return ofRules.values().stream().reduce(ofVersion, Wait::and).epochs();
  }

  static Shortfalls read(ByteReader in) {
    PerNode before = PerNodeBytes.read(in);
    Wait ofVersion = Wait.read(in);
    SortedMap<Integer, Wait> ofRules = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      ofRules.put(in.readInt(), Wait.read(in));
    }
    return new Shortfalls(before, ofVersion, ofRules);
  }

  void write(ByteWriter out) {
    PerNodeBytes.write(before, out);
    ofVersion.write(out);
    out.writeVarint(ofRules.size());
    ofRules.forEach(
        (rule, wait) -> {
          out.writeVarint(rule);
          wait.write(out);
        });
  }
}
