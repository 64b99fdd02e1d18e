package obligo.monitor.settler;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Event;
import obligo.model.Prefetch;
import obligo.monitor.plan.KeyIndex;
import obligo.monitor.plan.Keys;

/**
 * The keys of one epoch's events, hashed once for all shards. There is a row for each event and
 * each index of its type that some watch has used, in the order of the events.
 */
final class Lookups {
  private final List<List<KeyIndex>> indexesOfType = new ArrayList<>();
  private List<Event> events = List.of();
  private long[] hashes = {};

  /** For each row, its event's place in the epoch and then its index's id. */
  private int[] origins = {};

  private int size;

  void use(KeyIndex index) {
    while (indexesOfType.size() <= index.eventType()) {
      indexesOfType.add(new ArrayList<>());
    }
    List<KeyIndex> ofType = indexesOfType.get(index.eventType());
    if (!ofType.contains(index)) {
      ofType.add(index);
    }
  }

  void fill(List<Event> epoch) {
    events = epoch;
    size = 0;
    for (int place = 0; place < epoch.size(); place++) {
      if (place % Prefetch.BUNCH == 0) {
        Prefetch.events(epoch, place);
      }
      Event event = epoch.get(place);
      if (event.type() >= 0 && event.type() < indexesOfType.size()) {
        List<KeyIndex> indexes = indexesOfType.get(event.type());
        for (int i = 0; i < indexes.size(); i++) {
          add(place, indexes.get(i).id(), Keys.hash(event, indexes.get(i).fields()));
        }
      }
    }
  }

  /** Lets go of the events, and of the room that an unusual epoch took. */
  void clear() {
    if (size < hashes.length / 8) {
      resize(hashes.length / 2);
    }
    events = List.of();
    size = 0;
  }

  int size() {
    return size;
  }

  long hash(int row) {
    return hashes[row];
  }

  Event event(int row) {
    return events.get(origins[2 * row]);
  }

  int index(int row) {
    return origins[2 * row + 1];
  }

  private void add(int place, int index, long hash) {
    if (size == hashes.length) {
      resize(Math.max(16, 2 * size));
    }
    hashes[size] = hash;
    origins[2 * size] = place;
    origins[2 * size + 1] = index;
    size++;
  }

  private void resize(int rows) {
    hashes = Arrays.copyOf(hashes, rows);
    origins = Arrays.copyOf(origins, 2 * rows);
  }
}
