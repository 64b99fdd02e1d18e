package obligo.sources.batches;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * From which epoch on a source has saved each event that was declared after the cluster's start. In
 * earlier ones it may have passed such records over, so their seals prove nothing of that type.
 */
public final class KnownTypes {
  /** The types with a number below {@code types} are saved from this epoch on. */
  public record Step(int types, long fromEpoch) {}

  private final int firstTypes;
  private final List<Step> steps = new ArrayList<>();

  KnownTypes(int firstTypes) {
    this.firstTypes = firstTypes;
  }

  /** So many types are declared now. They may be fewer than before, after a loss of the log. */
  void note(int types, long fromEpoch) {
    steps.removeIf(step -> step.types > types);
    if (types > (steps.isEmpty() ? firstTypes : steps.getLast().types)) {
      steps.add(new Step(types, fromEpoch));
    }
  }

  /** Whether rules may take a seal of that epoch for the absence of an added type. */
  boolean vouchesFor(int type, long epoch) {
    return epoch >= firstEpochOf(type);
  }

  /** The first epoch that it {@link #vouchesFor}, or {@code Long.MAX_VALUE}. */
  long firstEpochOf(int type) {
    return steps.stream()
        .filter(step -> type < step.types)
        .mapToLong(Step::fromEpoch)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  public List<Step> steps() {
    return List.copyOf(steps);
  }

  public void write(ByteWriter out) {
    out.writeVarint(steps.size());
    for (Step step : steps) {
      out.writeVarint(step.types);
      out.writeVarint(step.fromEpoch);
    }
  }

  public void read(ByteReader in) {
    steps.clear();
    for (int count = in.readCount(); count > 0; count--) {
      steps.add(new Step(in.readInt(), in.readVarint()));
    }
  }
}
