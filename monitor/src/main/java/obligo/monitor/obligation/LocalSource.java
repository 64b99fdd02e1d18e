package obligo.monitor.obligation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Lets an owner ask its own node's settler, with no messages in between. */
public final class LocalSource extends ObligationSource implements IncomingObligation.Outbox {

  private final ObligationHandler settler;
  private final GapTable gaps;
  private final List<IncomingObligation> unadmitted = new ArrayList<>();
  private final List<IncomingObligation> answered = new ArrayList<>();
  private Map<Integer, Gaps> knownGaps = Map.of();
  private long messages;

  public LocalSource(ObligationHandler settler, GapTable gaps, Consumer<String> onLateMatch) {
    super(onLateMatch);
    this.gaps = gaps;
    this.settler = settler;
  }

  @Override
  public void ask(OutgoingObligation asked) {
    asked.sentTo(this, messages + 1);
    var incoming =
        new IncomingObligation(
            this,
            0,
            messages + 1,
            asked.template(),
            asked.anchor(),
            asked.span(),
            asked.from(),
            asked.nodes());
    incoming.setKey(asked.keyHigh(), asked.keyLow());
    incoming.setBindings(asked.bindings());
    incoming.asker = asked;
    asked.local = incoming;
    unadmitted.add(incoming);
  }

  @Override
  protected void cancel(OutgoingObligation obligation) {
    requireNonNull(obligation.local).cancel();
  }

  @Override
  public void hasAnswer(IncomingObligation obligation) {
    if (obligation.markQueued()) {
      answered.add(obligation);
    }
  }

  /** Whether {@link #exchange} has something to hand over or to take. */
  public boolean hasNews() {
    return !unadmitted.isEmpty() || !answered.isEmpty();
  }

  /** Hands over what has been asked, and takes what has been answered. */
  public void exchange() {
    if (!unadmitted.isEmpty()) {
      settler.admit(unadmitted, ++messages);
      unadmitted.clear();
    }
    for (IncomingObligation each : answered) {
      answer(requireNonNull(each.asker), each.takeMatches(), each.takeStatus());
    }
    answered.clear();
    if (!settler.gaps().equals(knownGaps)) {
      knownGaps = settler.gaps();
      knownGaps.forEach(gaps::add);
    }
    Watermarks now = settler.watermarks(messages);
    if (!now.saysTheSameAs(watermarks())) {
      setWatermarks(now);
    }
  }
}
