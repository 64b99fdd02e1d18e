package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;

/**
 * Finds out how far absent nodes have come. Each participant has one question at a time, however
 * many nodes it answers for and however many instances await them.
 */
final class AbsenceProbes {
  private final Peers peers;
  private final Consumer<Map<Absence.Source, Long>> onArrival;

  /** The last epoch that each was probed for and had. */
  private final Map<Absence.Source, Long> reached = new HashMap<>();

  private Int2ObjectMap<Probe> sent = new Int2ObjectLinkedOpenHashMap<>();
  private Int2ObjectMap<Probe> wanted = new Int2ObjectLinkedOpenHashMap<>();

  /** {@code onArrival} takes how far those sources are that have reached their epochs. */
  AbsenceProbes(Peers peers, Consumer<Map<Absence.Source, Long>> onArrival) {
    this.peers = peers;
    this.onArrival = onArrival;
  }

  /** The last epoch that any of the sources was probed for and had, or -1. */
  long furthestOf(Absence absence) {
    return absence.furthestIn(reached);
  }

  /** Has the next {@link #send} ask whether these sources have reached an epoch. */
  void want(Absence absence, long epoch) {
    for (Absence.Source source : absence.sources()) {
      wanted
          .computeIfAbsent(source.participant(), _ -> new Probe(source.participant(), absence))
          .epochs
          .merge(source.node(), epoch, Math::min);
    }
  }

  /** Leaves only what has been wanted since the last call. Questions that are the same stay. */
  void send() {
    for (Probe old : sent.values()) {
      Probe next = wanted.get(old.participant);
      if (next != null && !old.hasArrived && next.epochs.equals(old.epochs)) {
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
    private final SortedMap<Integer, Long> epochs = new TreeMap<>();
    private Peers.Inquiry inquiry = () -> {};
    private boolean hasArrived;

    Probe(int participant, Absence absence) {
      this.participant = participant;
      model = absence.probe();
    }

    void send() {
      var batch =
          epochs.size() > 1 ? new Obligations() : new Obligations(new int[] {epochs.firstKey()});
      epochs.forEach((node, epoch) -> model.addTo(batch, node, epoch));
      inquiry = peers.ask(participant, batch, this);
    }

    @Override
    public void answered(Answers answers) {
      Coverage coverage = answers.coverage();
      Map<Integer, Long> late = new HashMap<>();
      coverage.late().forEach(each -> late.put(each.node(), each.through()));
      Map<Absence.Source, Long> arrived = new HashMap<>();
      epochs.forEach(
          (node, epoch) -> {
            long through = late.getOrDefault(node, coverage.through());
            if (through >= epoch) {
              arrived.put(new Absence.Source(participant, node), through);
              reached.merge(new Absence.Source(participant, node), epoch, Math::max);
            }
          });
      if (!arrived.isEmpty()) {
        hasArrived = true;
        onArrival.accept(arrived);
      }
    }

    @Override
    public void voided() {}
  }
}
