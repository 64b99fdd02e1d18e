package obligo.testbed.oracle;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.EpochReader;
import obligo.language.Place;
import obligo.language.RuleSet;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Position;

/** A whole trace in tables, at some 60 bytes an event. Once it is made, any thread may read it. */
final class IndexedTrace {
  private final List<EventTable> tables;
  private final List<Coverage.Marks> marks;
  private final Position[] positions;
  private final List<Coverage> ofNode;
  private final Map<String, Coverage> ofGroup = new ConcurrentHashMap<>();
  private final int epochs;
  private final boolean endsEpochsAhead;

  /** Takes each node's batches, in order. Repeats are allowed, and contradictions are not. */
  IndexedTrace(RuleSet rules, List<? extends Iterator<Batch>> ledgers) {
    int nodes = ledgers.size();
    tables = rules.schema().types().stream().map(EventTable::new).toList();
    marks = Stream.generate(Coverage.Marks::new).limit(nodes).toList();
    positions = new Position[nodes];
    Arrays.fill(positions, Position.START);
    boolean ahead = false;
    try (var reader = new EpochReader(ledgers)) {
      while (reader.hasNext()) {
        List<List<Batch>> epoch = reader.next();
        ahead |= epoch.stream().flatMap(List::stream).anyMatch(it -> it.through() > it.epoch());
        addEpoch(epoch);
      }
    }
    endsEpochsAhead = ahead;
    epochs = Math.toIntExact(endedEpochs() + 1);
    ofNode =
        IntStream.range(0, nodes).mapToObj(it -> new Coverage(List.of(it), marks, epochs)).toList();
  }

  /** No node has saved anything from this epoch on. */
  int epochs() {
    return epochs;
  }

  /** How many epochs some node has ended. */
  long endedEpochs() {
    return Arrays.stream(positions).mapToLong(Position::epoch).max().orElse(0);
  }

  boolean endsEpochsAhead() {
    return endsEpochsAhead;
  }

  EventTable table(EventType type) {
    return tables.get(type.id());
  }

  Coverage coverageOf(int node) {
    return ofNode.get(node);
  }

  Coverage coverageOf(Place.Named place) {
    return ofGroup.computeIfAbsent(place.name(), _ -> new Coverage(place.members(), marks, epochs));
  }

  private void addEpoch(List<List<Batch>> ofNodes) {
    List<List<LongArrayList>> rows =
        IntStream.range(0, ofNodes.size())
            .parallel()
            .mapToObj(node -> rowsByType(node, ofNodes.get(node)))
            .toList();
    IntStream.range(0, tables.size())
        .parallel()
        .forEach(type -> tables.get(type).addEpoch(rows.stream().map(it -> it.get(type)).toList()));
  }

  private List<LongArrayList> rowsByType(int node, List<Batch> batches) {
    List<LongArrayList> rows = tables.stream().map(_ -> new LongArrayList()).toList();
    for (Batch batch : batches) {
      if (batch.epoch() == positions[node].epoch()) {
        mark(marks.get(node), batch);
        int end = batch.offset() + batch.events().size();
        for (int index = positions[node].offset(); index < end; index++) {
          Event event = batch.events().get(index - batch.offset());
          if (event.type() >= 0) {
            long position = EventTable.position(batch.epoch(), node, index);
            tables.get(event.type()).writeRow(position, event, rows.get(event.type()));
          }
        }
        positions[node] = batch.next().isAfter(positions[node]) ? batch.next() : positions[node];
      }
    }
    return rows;
  }

  private static void mark(Coverage.Marks marks, Batch batch) {
    if (batch.through() >= EventTable.MOST_EPOCHS) {
      throw new BadInput("a trace that is checked must end by epoch " + EventTable.MOST_EPOCHS);
    }
    if (batch.restate()) {
      marks.restated.set((int) batch.epoch());
    }
    if (batch.end() == Batch.End.SEAL) {
      marks.complete.set((int) batch.epoch(), (int) batch.through() + 1);
    }
  }
}
