package obligo.engine.global;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import obligo.language.Value.Summary;
import obligo.logic.Facts;
import obligo.logic.LateNodes;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.Query;
import obligo.planner.Report;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.Matches;

/** Puts the answers to one obligation into one slot of a rule's facts. */
final class SlotReader {
  private static final int FEW_MATCHES = 1024;

  private final GlobalRule rule;
  private final Lookup lookup;
  private final KeptPast.Slot name;
  private final StandingBatch batch;
  private final long from;
  private final long to;
  private final Int2IntMap stateAtNode = new Int2IntOpenHashMap(2);
  private final Runnable leave;
  private Coverage told = Coverage.NOTHING;
  private int sizeAfterAddingUp;

  SlotReader(
      GlobalRule rule,
      Lookup lookup,
      KeptPast.Slot name,
      StandingBatch batch,
      StandingBatch.Subject subject,
      long from,
      long to) {
    this.rule = rule;
    this.lookup = lookup;
    this.name = name;
    this.batch = batch;
    this.from = from;
    this.to = to;
    stateAtNode.defaultReturnValue(Matches.OFF);
    leave = from > to ? () -> {} : batch.add(subject, from, to, this);
  }

  void close() {
    leave.run();
  }

  void take(Matches matches, int row) {
    Facts facts = rule.facts;
    int node = matches.node(row);
    long epoch = matches.epoch(row);
    long value = matches.value(row);
    if (epoch > last()) {
      return;
    }
    rule.noteFactsFrom(epoch);
    if (!(lookup.query() instanceof Query.Events events)) {
      int was = stateAtNode.put(node, (int) value);
      int on = Boolean.compare(value == Matches.ON, was == Matches.ON);
      int unknown = Boolean.compare(value == Matches.UNKNOWN, was == Matches.UNKNOWN);
      facts.state(lookup.slot(), node, Math.max(epoch, from), on, unknown);
    } else if (epoch < from) {
      return; // It shares its obligation with a slot that reads more.
    } else if (events.reportsEvents()) {
      facts.event(lookup.slot(), node, epoch, (int) value, events.eventOf(matches.report(row)));
    } else {
      facts.match(lookup.slot(), node, epoch, value);
    }
  }

  /** Ends an answer, which has moved the coverage too. */
  void take(List<Gap> gaps) {
    if (lookup.query() instanceof Query.Events) {
      for (Gap gap : gaps) {
        rule.facts.gap(lookup.slot(), gap.node(), Math.max(from, gap.from()), gap.to());
        rule.noteFactsFrom(gap.from());
      }
    }
    rule.wake();
  }

  /** Tells the facts how far the nodes have answered. */
  void tellCoverage() {
    noteHowCoverageMoved(batch.coverage());
    long through = Math.min(Math.max(from - 1, batch.coverage().through()), last());
    rule.facts.heard(
        lookup.slot(),
        through,
        LateNodes.of(
            batch.coverage().late().stream()
                .map(it -> new LateNodes.Late(it.node(), Math.max(from - 1, it.through())))));
  }

  private void noteHowCoverageMoved(Coverage now) {
    noteMove(told.through(), now.through());
    now.forEachFormerlyLate(told.late(), (late, through) -> noteMove(late.through(), through));
    told = now;
  }

  private void noteMove(long before, long after) {
    if (after > before) {
      rule.noteFactsFrom(before + 1);
    }
  }

  /** Keeps a total of each epoch in place of its matches, if they are many and it will do. */
  void addUpIfLarge() {
    if (lookup.query() instanceof Query.Events events
        && events.reported() instanceof Report(var projection, Summary summary)
        && summary != null
        && rule.facts.size(lookup.slot()) >= Math.max(FEW_MATCHES, 2 * sizeAfterAddingUp)) {
      rule.facts.addUp(lookup.slot(), summary, projection.fields().getFirst());
      sizeAfterAddingUp = rule.facts.size(lookup.slot());
    }
  }

  boolean isComplete() {
    return from > last() || batch.coverage().least() >= last();
  }

  /** The facts have all that the rule needs of this slot, through this epoch. */
  long through() {
    return isComplete() ? Epochs.FOREVER : Math.max(from - 1, batch.coverage().least());
  }

  /** The same of the nodes that are not late. */
  long throughInStep() {
    return isComplete() ? Epochs.FOREVER : Math.max(from - 1, batch.coverage().through());
  }

  KeptPast.Slot name() {
    return name;
  }

  Lookup lookup() {
    return lookup;
  }

  /** The nodes that owe an answer for this epoch or an earlier one, with how far they have come. */
  List<Coverage.Late> behind(long epoch) {
    return from > epoch
        ? List.of()
        : batch.coverage().behind(batch.nodes(), Math.min(epoch, last()));
  }

  private long last() {
    return Math.min(to, rule.lastChance());
  }
}
