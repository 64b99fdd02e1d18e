package obligo.sources.writers;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.SavedMap;
import obligo.sources.batches.Batcher;

/**
 * The order of writers' events that have the same time: that of the list in {@code sources.json}.
 * Saved events carry their writer's place in it, so a new list applies only after the last epoch
 * that holds any. Until then each writer keeps its place, and new ones come last.
 *
 * <pre>
 * order = count name*        its key is the first epoch that it applies to
 * </pre>
 */
public final class WriterOrder {
  private static final int TAG = 21;

  public final SavedMap<List<String>> saved =
      new SavedMap<>(TAG, WriterOrder::write, WriterOrder::read);

  private final NavigableMap<Long, List<String>> byFirstEpoch = new TreeMap<>();

  /** A leader begins with this list, after all that is saved has been read. */
  public void follow(List<String> listed, Batcher batcher) {
    saved.view().forEach((epoch, names) -> byFirstEpoch.put(Long.parseLong(epoch), names));
    if (byFirstEpoch.isEmpty()) {
      if (!listed.isEmpty()) {
        byFirstEpoch.put(0L, listed);
      }
    } else if (!byFirstEpoch.lastEntry().getValue().equals(listed)) {
      byFirstEpoch.replaceAll(
          (_, names) -> Stream.concat(names.stream(), listed.stream()).distinct().toList());
      byFirstEpoch.put(batcher.firstEmptyEpoch(), listed);
    }
    byFirstEpoch.forEach((epoch, names) -> saved.put(epoch.toString(), names));
  }

  /** Forgets the orders that apply only to epochs before this one. */
  public void dropBefore(long epoch) {
    while (byFirstEpoch.headMap(epoch, true).size() > 1) {
      saved.remove(byFirstEpoch.pollFirstEntry().getKey().toString());
    }
  }

  /** It is an error to ask about an epoch that has ended. Writers that no list names are equal. */
  int rankOf(String writer, long epoch) {
    var order = byFirstEpoch.floorEntry(epoch);
    return order == null ? 0 : Math.max(0, order.getValue().indexOf(writer));
  }

  private static void write(List<String> names, ByteWriter out) {
    out.writeVarint(names.size());
    names.forEach(out::writeText);
  }

  private static List<String> read(ByteReader in) {
    return Stream.generate(in::readText).limit(in.readCount()).toList();
  }
}
