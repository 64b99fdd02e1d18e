package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For each of some lookups, the obligation whose answers it reads. */
final class Readings {
  /** In place of the row of a lookup that has yet to be asked. */
  private static final int UNASKED = -1;

  private final List<@Nullable JobBatch> batches = new ArrayList<>();
  private final IntArrayList rows = new IntArrayList();

  int size() {
    return rows.size();
  }

  Stream<JobBatch> batches() {
    return batches.stream().filter(Objects::nonNull);
  }

  /** Makes room for so many more lookups, and says where they begin. */
  int reserve(int count) {
    for (int i = 0; i < count; i++) {
      batches.add(null);
      rows.add(UNASKED);
    }
    return size() - count;
  }

  void set(int reading, @Nullable JobBatch batch, int row) {
    batches.set(reading, batch);
    rows.set(reading, row);
  }

  boolean isAsked(int reading) {
    return rows.getInt(reading) != UNASKED;
  }

  /** Null if there was nothing to ask. */
  @Nullable JobBatch batch(int reading) {
    return batches.get(reading);
  }

  int row(int reading) {
    return rows.getInt(reading);
  }

  /** Gives up a reading, so that its batch can be cancelled and forgotten. */
  void release(int reading) {
    JobBatch batch = batches.get(reading);
    set(reading, null, UNASKED);
    if (batch != null) {
      batch.release();
    }
  }
}
