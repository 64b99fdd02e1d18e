package obligo.kafka;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** An exact set of instances, in limited room. */
final class Instances {
  private static final int BYTES_OF_AN_INSTANCE = 22;
  private static final int BYTES_OF_A_GROUP = 320;

  /** The members of a verdict's JSON that say whose it is. */
  record Instance(String rule, @Nullable String node, long epoch, @Nullable Integer index) {
    private static final ObjectReader READER = JsonMapper.shared().readerFor(Instance.class);

    static Instance of(byte[] verdict) {
      return READER.readValue(verdict);
    }

    private Group group() {
      return new Group(rule, node, epoch >>> Integer.SIZE);
    }

    private long numberInGroup() {
      return epoch << Integer.SIZE | (index == null ? 0 : index);
    }
  }

  private record Group(String rule, @Nullable String node, long era) {}

  private final Map<Group, LongSet> groups = new HashMap<>();
  private final long roomBytes;
  private long size;

  Instances(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  /** Returns whether it is new. */
  boolean add(Instance instance) {
    if (size * BYTES_OF_AN_INSTANCE + (long) groups.size() * BYTES_OF_A_GROUP > roomBytes) {
      throw new BadInput(
          "the topic has over %d verdicts from after a backup that was restored, and the connector needs a larger heap to leave them out"
              .formatted(size));
    }
    LongSet group = groups.computeIfAbsent(instance.group(), _ -> new LongOpenHashSet(1));
    boolean isNew = group.add(instance.numberInGroup());
    size += isNew ? 1 : 0;
    return isNew;
  }

  /** While it is empty, this reads no JSON. */
  boolean hasThatOf(byte[] verdict) {
    if (size == 0) {
      return false;
    }
    Instance instance = Instance.of(verdict);
    return groups.getOrDefault(instance.group(), LongSet.of()).contains(instance.numberInGroup());
  }
}
