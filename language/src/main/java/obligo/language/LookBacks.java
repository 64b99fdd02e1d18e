package obligo.language;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.model.PerNode;

/**
 * How many epochs before their own the instances on either side of a change can read. Journals keep
 * only that much, so a rule that reads further back must wait until they have grown. The numbers
 * are logged with the change, so the starts never depend on how a later release plans the rules.
 *
 * @param before the most of any rule of the version before
 * @param ofVersion the most of the rules that the whole version waits for
 * @param ofRules by number, those that may have to wait by themselves
 * @param shortfalls the further waits for journals that keep less than {@code before}
 */
public record LookBacks(
    long before, long ofVersion, SortedMap<Integer, Long> ofRules, Shortfalls shortfalls) {
  /** A minute, at the usual pace. */
  public static final long LONG_WAIT_EPOCHS = 600;

  /** Nothing waits. A change of format level 1 has this, since its version started late instead. */
  public static final LookBacks NONE =
      new LookBacks(Epochs.FOREVER, 0, Collections.emptySortedMap(), Shortfalls.NONE);

  /** No look-back is so long. From format level 9 on, it says that shortfalls come first. */
  private static final long HAS_SHORTFALLS = Epochs.FOREVER + 1;

  /**
   * A new rule that must wait long does so by itself. The whole version waits for any other: for a
   * short wait, so that usually all rules start together; for a changed rule, or events would go
   * unjudged between its two forms; and for one of {@code on start}, whose instance is at the
   * version's first epoch. A rule that has begun never waits again for what it read then, though it
   * may have begun without it.
   *
   * @param ofBase the look-back of each of the base's rules, by number
   * @param ofNext the same for the next rule set
   */
  public static LookBacks between(
      Rulebook.Version base, long[] ofBase, RuleSet next, long[] ofNext, Shortfalls shortfalls) {
    List<Rule> oldRules = base.ruleSet().rules();
    Map<String, Integer> oldNumbers = new HashMap<>();
    oldRules.forEach(rule -> oldNumbers.put(rule.name(), oldNumbers.size()));
    long before = Arrays.stream(ofBase).max().orElse(0);
    long keptFrom = base.starts().keptFrom();
    long surelyKept = keptFrom == 0 ? before : Math.min(before, base.start() - keptFrom);
    long ofVersion = 0;
    SortedMap<Integer, Long> ofRules = new TreeMap<>();
    for (int number = 0; number < ofNext.length; number++) {
      if (ofNext[number] <= surelyKept) {
        continue;
      }
      Rule rule = next.rules().get(number);
      Integer old = oldNumbers.get(rule.name());
      if (rule.trigger() instanceof Trigger.OnStart) {
        boolean carriesOn = old != null && rule.meansTheSameAs(oldRules.get(old));
        ofVersion = carriesOn ? ofVersion : Math.max(ofVersion, ofNext[number]);
      } else if (old == null
          ? ofNext[number] - surelyKept <= LONG_WAIT_EPOCHS
          : ofNext[number] > ofBase[old]) {
        ofVersion = Math.max(ofVersion, ofNext[number]);
      } else if (old == null || base.starts().isLate(old)) {
        ofRules.put(number, ofNext[number]);
      }
    }
    return new LookBacks(before, ofVersion, ofRules, shortfalls);
  }

  /** The same journals, and no wait. What they have dropped by then reads as a gap. */
  public LookBacks withoutWaits() {
    return new LookBacks(before, 0, Collections.emptySortedMap(), shortfalls.withoutWaits());
  }

  /** How many epochs further back the new rules read than the old. */
  public long extra() {
    return Math.max(
        shortfalls.extra(), ofRules.values().stream().reduce(ofVersion, Math::max) - before);
  }

  /** The first epoch of the version after the base, if every owner knows it by the notice. */
  public long startAfter(Rulebook.Version base, long notice) {
    return RuleStarts.firstEpoch(
        keptFrom(base, notice), ofVersion, shortfalls.ofVersion().endAfter(notice));
  }

  /** Until the notice, journals may have kept only what the base reads. */
  long keptFrom(Rulebook.Version base, long notice) {
    return Math.max(base.starts().keptFrom(), notice - before);
  }

  /** The same for each journal. */
  PerNode keptFromByNode(Rulebook.Version base, long notice) {
    return base.starts()
        .keptFromByNode()
        .combine(
            shortfalls.before(), (first, kept) -> Math.max(first, notice - Math.min(kept, before)));
  }

  static LookBacks read(ByteReader in) {
    long before = in.readAtMost(HAS_SHORTFALLS);
    Shortfalls shortfalls = Shortfalls.NONE;
    if (before == HAS_SHORTFALLS) {
      shortfalls = Shortfalls.read(in);
      before = in.readAtMost(Epochs.FOREVER);
    }
    long ofVersion = in.readAtMost(Epochs.FOREVER);
    SortedMap<Integer, Long> ofRules = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      ofRules.put(in.readInt(), in.readAtMost(Epochs.FOREVER));
    }
    return new LookBacks(before, ofVersion, ofRules, shortfalls);
  }

  void write(ByteWriter out) {
    if (!shortfalls.equals(Shortfalls.NONE)) {
      out.writeVarint(HAS_SHORTFALLS);
      shortfalls.write(out);
    }
    out.writeVarint(before);
    out.writeVarint(ofVersion);
    out.writeVarint(ofRules.size());
    ofRules.forEach(
        (rule, epochs) -> {
          out.writeVarint(rule);
          out.writeVarint(epochs);
        });
  }
}
