package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** For each lookup of each instance of a job, the obligation whose answers it reads. */
final class Readings {
  private final List<@Nullable JobBatch> batches = new ArrayList<>();
  private final IntArrayList rows = new IntArrayList();

  int size() {
    return rows.size();
  }

  long bytes() {
    return batches.stream().filter(Objects::nonNull).distinct().mapToLong(JobBatch::bytes).sum();
  }

  void add(@Nullable JobBatch batch, int row) {
    batches.add(batch);
    rows.add(row);
  }

  /** Null if there was nothing to ask. */
  @Nullable JobBatch batch(int reading) {
    return batches.get(reading);
  }

  int row(int reading) {
    return rows.getInt(reading);
  }

  /** Gives up some readings, so that their batches can be cancelled and forgotten. */
  void release(int first, int count) {
    for (int reading = first; reading < first + count; reading++) {
      JobBatch batch = batches.set(reading, null);
      if (batch != null) {
        batch.release();
      }
    }
  }

  /** Copies some readings to the end, so that more can follow them, and says where they begin. */
  int moveToEnd(int first, int count) {
    if (first + count != size()) {
      for (int reading = first; reading < first + count; reading++) {
        add(batch(reading), row(reading));
      }
    }
    return size() - count;
  }
}
