package obligo.monitor.protocol;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import obligo.monitor.obligation.OutgoingObligation;

/**
 * The obligations that an asker has no {@link Credit} for, in the order that they were asked. It is
 * not yet known which message will carry one, so each has a <b>ticket</b>, counted from 1.
 */
final class Withheld {
  /** So many that were cancelled are not worth a pass over the rest. */
  private static final int FEW_CANCELLED = 16;

  private record Waiting(long ticket, OutgoingObligation obligation) {}

  /** All tickets up to this one have gone in this message or an earlier one, or are cancelled. */
  private record Released(long ticket, long message) {}

  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Queue<Released> uncovered = new ArrayDeque<>();
  private long lastTicket;
  private long lastReleased;
  private long lastCovered;
  private int cancelled;

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  int size() {
    return waiting.size();
  }

  /** That of the last one that waits, or 0 if none does. */
  long lastTicket() {
    return isEmpty() ? 0 : lastTicket;
  }

  /** Whether the messages that the peer has answered for had all the tickets up to this one. */
  boolean isCovered(long ticket) {
    return ticket <= lastCovered;
  }

  void add(OutgoingObligation obligation) {
    waiting.add(new Waiting(++lastTicket, obligation));
  }

  void noteCancelled() {
    if (++cancelled > waiting.size() / 2 + FEW_CANCELLED) {
      waiting.removeIf(each -> each.obligation.isOver());
      cancelled = 0;
    }
  }

  /** Hands the first ones over to a message, for as long as that has credit. */
  void release(long message, BooleanSupplier hasCredit, Consumer<OutgoingObligation> send) {
    while (!isEmpty() && (waiting.element().obligation.isOver() || hasCredit.getAsBoolean())) {
      OutgoingObligation next = waiting.remove().obligation;
      if (!next.isOver()) {
        send.accept(next);
      }
    }
    long released = isEmpty() ? lastTicket : waiting.element().ticket - 1;
    if (released > lastReleased) {
      lastReleased = released;
      uncovered.add(new Released(released, message));
    }
  }

  /** The peer's watermarks speak for so many messages. */
  void covered(long messages) {
    while (!uncovered.isEmpty() && uncovered.element().message <= messages) {
      lastCovered = uncovered.remove().ticket;
    }
  }

  void forEach(Consumer<OutgoingObligation> visitor) {
    waiting.forEach(each -> visitor.accept(each.obligation));
  }
}
