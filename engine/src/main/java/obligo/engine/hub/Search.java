package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Some rows of a batch that have one {@link Flow} and one place, and have yet to be given a route.
 *
 * @param readsFields whether they need more of an event than its key
 */
record Search(RoutedBatch batch, IntList rows, Members place, boolean readsFields) {
  boolean isEmpty() {
    return rows.isEmpty();
  }

  long firstEpoch() {
    return rows.intStream().mapToLong(batch.rows()::from).min().orElseThrow();
  }

  long lastEpoch() {
    return rows.intStream().mapToLong(batch.rows()::to).max().orElseThrow();
  }

  boolean hasARowWithin(long from, long to) {
    return rows.intStream()
        .anyMatch(row -> batch.rows().from(row) >= from && batch.rows().to(row) <= to);
  }

  /** How many rows the members would be asked. */
  long copies() {
    return (long) rows.size() * place.nodes.length;
  }

  /** Gives a rendezvous the rows that it can serve, and returns the others. */
  Search offerTo(Rendezvous rendezvous) {
    IntList rest = new IntArrayList(rows);
    rest.removeIf(row -> rendezvous.offer(batch, row, place, readsFields));
    return new Search(batch, rest, place, readsFields);
  }

  void forward(Agenda agenda) {
    rows.forEach(row -> agenda.forward(batch, row));
  }
}
