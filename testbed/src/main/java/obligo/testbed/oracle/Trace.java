package obligo.testbed.oracle;

import java.util.ArrayList;
import java.util.List;
import obligo.model.Batch;
import obligo.model.Event;

/** All that every node has saved, epoch by epoch. */
public final class Trace {
  /** One epoch of one node. Its end is {@code MORE} if it has not ended. */
  record Epoch(List<Event> events, Batch.End end, boolean restate) {
    static final Epoch TO_COME = new Epoch(List.of(), Batch.End.MORE, false);

    boolean complete() {
      return end == Batch.End.SEAL;
    }

    boolean ended() {
      return end != Batch.End.MORE;
    }
  }

  private final List<List<Epoch>> nodes = new ArrayList<>();

  /** Takes each node's batches, in order. Repeats are allowed, and contradictions are not. */
  public Trace(List<List<Batch>> batchesOfNodes) {
    for (List<Batch> batches : batchesOfNodes) {
      List<Epoch> epochs = new ArrayList<>();
      batches.forEach(batch -> save(epochs, batch));
      nodes.add(epochs);
    }
  }

  /** The same trace, with gaps that hold nothing in place of the epochs before one. */
  public Trace forgettingBefore(long epoch) {
    var rest = new Trace(List.of());
    for (List<Epoch> epochs : nodes) {
      List<Epoch> kept = new ArrayList<>(epochs);
      kept.subList(0, (int) Math.min(epoch, kept.size()))
          .replaceAll(_ -> new Epoch(List.of(), Batch.End.GAP, false));
      rest.nodes.add(kept);
    }
    return rest;
  }

  private static void save(List<Epoch> epochs, Batch batch) {
    while (epochs.size() <= batch.through()) {
      epochs.add(Epoch.TO_COME);
    }
    int first = Math.toIntExact(batch.epoch());
    Epoch before = epochs.get(first);
    List<Event> events = new ArrayList<>(before.events());
    batch.events().stream().skip(events.size() - batch.offset()).forEach(events::add);
    Batch.End end = before.ended() ? before.end() : batch.end();
    epochs.set(first, new Epoch(events, end, before.restate() || batch.restate()));
    for (int empty = first + 1; empty <= batch.through(); empty++) {
      epochs.set(empty, new Epoch(List.of(), batch.end(), false));
    }
  }

  int nodes() {
    return nodes.size();
  }

  /** The first epoch of which no node has saved anything. */
  public int length() {
    return nodes.stream().mapToInt(List::size).max().orElse(0);
  }

  Epoch at(int node, long epoch) {
    List<Epoch> epochs = nodes.get(node);
    return epoch < epochs.size() ? epochs.get((int) epoch) : Epoch.TO_COME;
  }
}
