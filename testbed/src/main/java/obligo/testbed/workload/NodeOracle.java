package obligo.testbed.workload;

import static obligo.testbed.workload.Events.AUTHORISED;
import static obligo.testbed.workload.Events.CAPTURE;
import static obligo.testbed.workload.Events.HOLD;
import static obligo.testbed.workload.Events.POSTED;
import static obligo.testbed.workload.Events.RELEASE;
import static obligo.testbed.workload.Judgements.NOBODY;
import static obligo.testbed.workload.Judgements.SETTLEMENT;
import static obligo.testbed.workload.Outcome.NEVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import obligo.model.Event;

/**
 * Judges the instances that one node's events trigger. It shares nothing with the monitor: it knows
 * each family's meaning, and looks straight at the events that have the trigger's id, past and
 * future. It never learns which fault a payment was given. For one thread.
 */
public final class NodeOracle {
  private final RuleIndex index;
  private final Geography geography;
  private final long epochs;
  private final RecentHolds recentHolds = new RecentHolds();
  private final IntList triggered = new IntArrayList();

  NodeOracle(RuleIndex index, Geography geography, long epochs) {
    this.index = index;
    this.geography = geography;
    this.epochs = epochs;
  }

  /** Must be given every sheet of its node, in order. */
  public void judge(Sheet sheet, Judgements judgements) {
    List<Entry> entries = sheet.entries();
    recentHolds.advance(sheet.epoch(), entries);
    for (int place = 0; place < entries.size(); place++) {
      Entry trigger = entries.get(place);
      index.find(trigger.event(), triggered);
      for (int i = 0; i < triggered.size(); i++) {
        int rule = triggered.getInt(i);
        Policy policy = index.policy(rule);
        int remote = remote(policy.family(), trigger.event());
        Outcome outcome = outcome(policy, trigger, remote);
        judgements.accept(
            rule,
            place,
            outcome.verdictWhenClosedAfter(epochs),
            outcome.decidable(),
            remote,
            secondRemote(policy.family(), trigger.event()));
      }
    }
  }

  private static int remote(Family family, Event trigger) {
    return switch (family) {
      case AUTHORISED, RELEASE_POSTED, VELOCITY, REFUND_COVERED -> NOBODY;
      case WAS_HELD -> Events.origin(trigger);
      default -> Events.isAddressed(trigger) ? Events.settle(trigger) : SETTLEMENT;
    };
  }

  private static int secondRemote(Family family, Event trigger) {
    return switch (family) {
      case WIRE_POSTED, WIRE_PAID, WIRE_CONFIRMED -> Events.payee(trigger);
      default -> NOBODY;
    };
  }

  private Outcome outcome(Policy policy, Entry trigger, int remote) {
    long now = trigger.epoch();
    long deadline = now + policy.epochs();
    long oldest = now - policy.epochs();
    return switch (policy.family()) {
      case SETTLED ->
          Outcome.awaiting(
              Math.min(
                  first(trigger, CAPTURE, remote, now, deadline),
                  first(trigger, RELEASE, remote, now, deadline)),
              deadline);
      case WITHIN_AMOUNT -> Outcome.forbidding(firstExcess(trigger, remote, deadline), deadline);
      case CAPTURED_ONCE -> Outcome.forbidding(secondCapture(trigger, remote, deadline), deadline);
      case STAYS_RELEASED -> staysReleased(trigger, remote, deadline, policy.second());
      case AUTHORISED ->
          new Outcome(first(trigger, AUTHORISED, trigger.node(), oldest, now) != NEVER, now);
      case WAS_HELD -> new Outcome(first(trigger, HOLD, remote, oldest, now) != NEVER, now);
      case RELEASE_POSTED ->
          Outcome.awaiting(first(trigger, POSTED, trigger.node(), now, deadline), deadline);
      case WIRE_POSTED -> wirePosted(trigger, remote, deadline, policy.second());
      case VELOCITY ->
          new Outcome(
              recentHolds.count(Events.account(trigger.event()), oldest) <= policy.second(), now);
      case CAPTURED_IN_ALL -> MoneyOracle.capturedInAll(trigger, remote, deadline);
      case HALF_REFUNDED -> MoneyOracle.halfRefunded(trigger, remote, deadline);
      case REFUND_COVERED -> MoneyOracle.refundCovered(trigger, oldest);
      case WIRE_PAID -> MoneyOracle.wirePaid(trigger, remote, deadline, now + policy.second());
      case WIRE_CONFIRMED -> MoneyOracle.wireConfirmed(trigger, remote, deadline, policy.second());
      case ONE_PRIMARY, ONE_PRIMARY_ANYWHERE, SOME_PRIMARY ->
          throw new IllegalStateException("no event triggers " + policy);
    };
  }

  private long firstExcess(Entry hold, int settler, long deadline) {
    long first = NEVER;
    for (Entry entry : hold.related()) {
      if (matches(entry, hold, CAPTURE, settler, hold.epoch(), deadline)
          && Events.amount(entry.event()) > Events.amount(hold.event())) {
        first = Math.min(first, entry.epoch());
      }
    }
    return first;
  }

  private long secondCapture(Entry hold, int settler, long deadline) {
    long first = NEVER;
    long second = NEVER;
    for (Entry entry : hold.related()) {
      if (matches(entry, hold, CAPTURE, settler, hold.epoch(), deadline)) {
        second = Math.min(second, Math.max(first, entry.epoch()));
        first = Math.min(first, entry.epoch());
      }
    }
    return second;
  }

  private Outcome staysReleased(Entry hold, int settler, long deadline, int quietEpochs) {
    long captured = NEVER;
    long watchedUntil = deadline;
    for (Entry release : hold.related()) {
      if (matches(release, hold, RELEASE, settler, hold.epoch(), deadline)) {
        long end = release.epoch() + quietEpochs;
        captured = Math.min(captured, first(hold, CAPTURE, settler, release.epoch() + 1, end));
        watchedUntil = Math.max(watchedUntil, end);
      }
    }
    return Outcome.forbidding(captured, watchedUntil);
  }

  private Outcome wirePosted(Entry hold, int settler, long deadline, int postingEpochs) {
    int payee = Events.payee(hold.event());
    long posted = NEVER;
    long watchedUntil = deadline;
    for (Entry capture : hold.related()) {
      if (matches(capture, hold, CAPTURE, settler, hold.epoch(), deadline)) {
        long end = capture.epoch() + postingEpochs;
        posted = Math.min(posted, first(hold, POSTED, payee, capture.epoch(), end));
        watchedUntil = Math.max(watchedUntil, end);
      }
    }
    return Outcome.awaiting(posted, watchedUntil);
  }

  /** The first epoch of a window with an event of this type and the trigger's id, at this place. */
  private long first(Entry trigger, int type, int place, long from, long to) {
    long first = NEVER;
    for (Entry entry : trigger.related()) {
      if (matches(entry, trigger, type, place, from, to)) {
        first = Math.min(first, entry.epoch());
      }
    }
    return first;
  }

  private boolean matches(Entry entry, Entry trigger, int type, int place, long from, long to) {
    return entry.event().type() == type
        && entry.epoch() >= from
        && entry.epoch() <= to
        && (place == SETTLEMENT ? geography.isSettler(entry.node()) : entry.node() == place)
        && Events.sameId(entry.event(), trigger.event());
  }
}
