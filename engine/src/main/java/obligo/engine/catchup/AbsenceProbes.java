package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;

/**
 * Finds out how far absent nodes have come. Each participant has one question at a time, however
 * many nodes it answers for and however many instances await them.
 */
final class AbsenceProbes {
  /** The epochs of a node that are of interest. */
  private record Span(long first, long last) {
    Span with(Span other) {
      return new Span(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  private final Peers peers;
  private final Runnable onArrival;
  private final Map<Absence.Source, Long> reached = new HashMap<>();
  private Int2ObjectMap<Probe> sent = new Int2ObjectLinkedOpenHashMap<>();
  private Int2ObjectMap<Probe> wanted = new Int2ObjectLinkedOpenHashMap<>();

  /** {@code onArrival} runs when some node has reached an epoch that was wanted of it. */
  AbsenceProbes(Peers peers, Runnable onArrival) {
    this.peers = peers;
    this.onArrival = onArrival;
  }

  /** The last epoch that any of the sources has been found to have, or -1. */
  long furthestOf(Absence absence) {
    return absence.sources().stream()
        .mapToLong(each -> reached.getOrDefault(each, -1L))
        .max()
        .orElse(-1);
  }

  /** Has the next {@link #send} ask whether these sources have reached an epoch. */
  void want(Absence absence, long epoch) {
    var span = new Span(epoch, epoch);
    for (Absence.Source source : absence.sources()) {
      wanted
          .computeIfAbsent(source.participant(), _ -> new Probe(source.participant(), absence))
          .spans
          .merge(source.node(), span, Span::with);
    }
  }

  /** Leaves only what has been wanted since the last call. Questions that are the same stay. */
  void send() {
    for (Probe old : sent.values()) {
      Probe next = wanted.get(old.participant);
      if (next != null && !old.hasArrived && next.spans.equals(old.spans)) {
        wanted.put(old.participant, old);
      } else {
        old.inquiry.cancel();
      }
    }
    Int2ObjectMap<Probe> before = sent;
    sent = wanted;
    wanted = new Int2ObjectLinkedOpenHashMap<>();
    sent.values().stream()
        .filter(each -> !each.equals(before.get(each.participant)))
        .forEach(Probe::send);
  }

  private final class Probe implements Peers.Listener {
    private final int participant;
    private final Absence.Probe model;
    private final SortedMap<Integer, Span> spans = new TreeMap<>();
    private Peers.Inquiry inquiry = () -> {};
    private boolean hasArrived;

    Probe(int participant, Absence absence) {
      this.participant = participant;
      model = absence.probe();
    }

    void send() {
      var batch =
          spans.size() > 1 ? new Obligations() : new Obligations(new int[] {spans.firstKey()});
      spans.forEach((node, span) -> model.addTo(batch, node, span.first, span.last));
      inquiry = peers.ask(participant, batch, this);
    }

    @Override
    public void answered(Answers answers) {
      Coverage coverage = answers.coverage();
      Map<Integer, Long> late = new HashMap<>();
      coverage.late().forEach(each -> late.put(each.node(), each.through()));
      spans.forEach(
          (node, span) -> {
            // Coverage says nothing of the epochs that were not asked about.
            long through = Math.min(late.getOrDefault(node, coverage.through()), span.last);
            if (through >= span.first) {
              reached.merge(new Absence.Source(participant, node), through, Math::max);
              hasArrived = true;
            }
          });
      if (hasArrived) {
        onArrival.run();
      }
    }

    @Override
    public void voided() {}
  }
}
