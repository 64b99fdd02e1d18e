package obligo.testbed.workload;

import static java.util.Comparator.comparingLong;
import static obligo.testbed.workload.Events.CAPTURE;
import static obligo.testbed.workload.Events.CONFIRMED;
import static obligo.testbed.workload.Events.POSTED;
import static obligo.testbed.workload.Events.REFUND;
import static obligo.testbed.workload.Outcome.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** What {@link NodeOracle} does, for the families of {@link Variant#MERIDIAN_MONEY}. */
final class MoneyOracle {
  private static final Comparator<Entry> IN_ORDER =
      comparingLong(Entry::epoch).thenComparingInt(Entry::micros);

  private MoneyOracle() {}

  static Outcome capturedInAll(Entry hold, int settler, long deadline) {
    long captured = 0;
    for (Entry capture : find(hold, CAPTURE, settler, hold.epoch(), deadline)) {
      captured += amount(capture);
      if (captured > amount(hold)) {
        return Outcome.forbidding(capture.epoch(), deadline);
      }
    }
    return Outcome.forbidding(NEVER, deadline);
  }

  /** Either sum may still grow, so only the deadline decides. */
  static Outcome halfRefunded(Entry hold, int settler, long deadline) {
    long refunded = sum(find(hold, REFUND, settler, hold.epoch(), deadline));
    long captured = sum(find(hold, CAPTURE, settler, hold.epoch(), deadline));
    return new Outcome(2 * refunded <= captured, deadline);
  }

  @SuppressWarnings("ReferenceEquality") // Two refunds may be alike.
  static Outcome refundCovered(Entry refund, long oldest) {
    IntPredicate moves = type -> type == CAPTURE || type == REFUND;
    long balance = 0;
    for (Entry move : find(refund, moves, refund.node(), oldest, refund.epoch())) {
      balance += move.event().type() == CAPTURE ? amount(move) : -amount(move);
      if (move == refund) {
        break;
      }
    }
    return new Outcome(balance >= 0, refund.epoch());
  }

  static Outcome wirePaid(Entry hold, int settler, long deadline, long end) {
    int payee = Events.payee(hold.event());
    long paid = NEVER;
    long watchedUntil = deadline;
    for (Entry capture : find(hold, CAPTURE, settler, hold.epoch(), deadline)) {
      watchedUntil = end;
      for (Entry posting : find(hold, POSTED, payee, capture.epoch(), end)) {
        paid = amount(posting) == amount(capture) ? Math.min(paid, posting.epoch()) : paid;
      }
    }
    return Outcome.awaiting(paid, watchedUntil);
  }

  static Outcome wireConfirmed(Entry hold, int settler, long deadline, int stepEpochs) {
    int payee = Events.payee(hold.event());
    long confirmed = NEVER;
    long watchedUntil = deadline;
    for (Entry capture : find(hold, CAPTURE, settler, hold.epoch(), deadline)) {
      long postedBy = capture.epoch() + stepEpochs;
      watchedUntil = Math.max(watchedUntil, postedBy);
      for (Entry posting : find(hold, POSTED, payee, capture.epoch(), postedBy)) {
        long confirmedBy = posting.epoch() + stepEpochs;
        watchedUntil = Math.max(watchedUntil, confirmedBy);
        for (Entry confirmation : find(hold, CONFIRMED, settler, posting.epoch(), confirmedBy)) {
          confirmed = Math.min(confirmed, confirmation.epoch());
        }
      }
    }
    return Outcome.awaiting(confirmed, watchedUntil);
  }

  private static List<Entry> find(Entry trigger, int type, int node, long first, long last) {
    return find(trigger, other -> other == type, node, first, last);
  }

  /** The events with the trigger's id, in the order of their node's journal. */
  private static List<Entry> find(
      Entry trigger, IntPredicate types, int node, long first, long last) {
    List<Entry> found = new ArrayList<>();
    for (Entry entry : trigger.related()) {
      if (types.test(entry.event().type())
          && entry.node() == node
          && entry.epoch() >= first
          && entry.epoch() <= last) {
        found.add(entry);
      }
    }
    found.sort(IN_ORDER);
    return found;
  }

  private static long sum(List<Entry> entries) {
    return entries.stream().mapToLong(MoneyOracle::amount).sum();
  }

  private static long amount(Entry entry) {
    return Events.amount(entry.event());
  }
}
