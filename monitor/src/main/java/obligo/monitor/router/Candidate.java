package obligo.monitor.router;

/**
 * A fed event that fits an obligation in its fingerprint, its node and its epoch. It is a match
 * once its whole key is known to be the obligation's.
 *
 * @param slot the place of the obligation's selector that it fits
 * @param isNewEvent whether the event came after the obligation
 * @param originMs that of the news that made it a candidate. A message has one age, that of its
 *     most urgent part, so this keeps the other parts of a reply from being hurried
 */
record Candidate(
    RoutedObligation routed,
    int slot,
    Member member,
    FedEvent event,
    boolean isNewEvent,
    long originMs) {
  /** The values that the match must bring. */
  long fields() {
    return routed.asked.template().selector(slot).fields();
  }

  /** Its place in its feed. */
  long number() {
    return member.numberOf(event);
  }

  /** Whether it can be decided with no word from its node. */
  boolean isComplete() {
    return event.hasWholeKey() && (fields() == 0 || !mayMatch());
  }

  /** Gives the obligation its match, if it is one. The event's whole key must be known. */
  void decide(long[] row) {
    if (mayMatch()) {
      routed.asked.bindTo(event.high(), event.low());
      routed.asked.addMatch(event.epoch(), member.node(), slot, 1, row, 0);
      routed.relieveRoom();
    }
  }

  /** Reads what deciding it will: see {@link obligo.model.Prefetch}. */
  long prefetch() {
    return routed.asked.prefetch() + event.high() + event.low();
  }

  private boolean mayMatch() {
    return routed.asked.mayHaveKey(event.high(), event.low());
  }
}
