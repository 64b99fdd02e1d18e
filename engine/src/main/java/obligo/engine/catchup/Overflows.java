package obligo.engine.catchup;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import obligo.engine.gate.Overflow;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.InstanceHolder;
import obligo.engine.owner.SlowLanes.Rule;
import obligo.engine.owner.Waits;
import obligo.engine.rules.Plans;
import obligo.engine.rules.RecentPast;
import obligo.language.Trigger;
import obligo.planner.RulePlan;
import obligo.protocol.Answers;
import obligo.protocol.Peers;

/**
 * Finds out whether a pause of the ledger would make room for held instances. That is so only while
 * the nodes that open ones await go on. Those say nothing until a window ends, so they are probed.
 */
final class Overflows {
  /** A ledger is never paused for longer windows than this. The store takes their instances. */
  private static final int LONGEST_NEAR_WINDOW = 2 * RecentPast.STORED_AGE_EPOCHS - 1;

  /** Nodes must go on by so many while this one is paused. That is a little less than usual. */
  private static final int EPOCHS_A_REVIEW = 4;

  private final OwnerContext owner;
  private final Supplier<List<InstanceHolder>> holders;
  private final Map<Absence.Source, Peers.Inquiry> unanswered = new HashMap<>();

  /** The epoch that the last review probed for, if it had an open instance to go by. */
  private long probed;

  private boolean hasProbed;

  Overflows(OwnerContext owner, Supplier<List<InstanceHolder>> holders) {
    this.owner = owner;
    this.holders = holders;
  }

  /**
   * Call this about twice a second.
   *
   * @param firstEpochs the first held epoch of each rule that waits for room
   * @param nextEpoch the first that the journal lacks
   */
  Overflow review(Map<Rule, Long> firstEpochs, long nextEpoch) {
    List<Rule> near = firstEpochs.keySet().stream().filter(this::isNear).toList();
    boolean haveGoneOn = hasProbed && unanswered.isEmpty();
    unanswered.values().forEach(Peers.Inquiry::cancel);
    unanswered.clear();
    hasProbed = false;
    if (near.isEmpty()) {
      probed = 0;
      return Overflow.NONE;
    }
    long lastNeeded =
        Collections.min(near.stream().map(firstEpochs::get).toList()) + LONGEST_NEAR_WINDOW;
    // Nodes that are paused for this keep enough epochs in hand for the one that is furthest
    // behind.
    boolean isLong = lastNeeded < nextEpoch - LONGEST_NEAR_WINDOW;
    long further = probed + (haveGoneOn ? EPOCHS_A_REVIEW : 0);
    probed = isLong ? lastNeeded : Math.max(further, nextEpoch - 1 - Waits.OVERDUE_EPOCHS);
    holders.get().forEach(holder -> probe(holder.awaitedByOne()));
    return haveGoneOn
        ? new Overflow(near.stream().map(this::typeOf).collect(toUnmodifiableSet()), isLong)
        : Overflow.NONE;
  }

  private void probe(List<Awaited> awaited) {
    if (awaited.isEmpty()) {
      return;
    }
    hasProbed = true;
    Absence absence = Absence.of(awaited);
    for (Absence.Source source : absence.sources()) {
      if (source.node() != owner.node() && !unanswered.containsKey(source)) {
        var question = absence.probe().at(source.node(), probed);
        unanswered.put(
            source, owner.peers().ask(source.participant(), question, new Reply(source)));
      }
    }
  }

  private boolean isNear(Rule rule) {
    return Plans.allLookups(planOf(rule)).allMatch(each -> each.last() <= LONGEST_NEAR_WINDOW);
  }

  private int typeOf(Rule rule) {
    return ((Trigger.OnEvent) planOf(rule).source().trigger()).type().id();
  }

  private RulePlan planOf(Rule rule) {
    return owner.plans().version(rule.version()).rule(rule.number());
  }

  private final class Reply implements Peers.Listener {
    private final Absence.Source source;

    Reply(Absence.Source source) {
      this.source = source;
    }

    @Override
    public void answered(Answers answers) {
      if (answers.coverage().least() >= probed) {
        unanswered.remove(source);
      }
    }

    @Override
    public void voided() {}
  }
}
