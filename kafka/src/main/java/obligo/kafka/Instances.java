package obligo.kafka;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import obligo.formats.Sha256;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The instances whose verdicts a topic got before a restore, in limited room. A restore can give an
 * event's index to another, so they are known by their triggers too. Met verdicts have none. A
 * trigger alone never names one, since two events can be equal.
 */
final class Instances {
  private static final int BYTES_OF_AN_INSTANCE = 64;
  private static final int BYTES_OF_A_GROUP = 480;
  private static final long NO_TRIGGER = 0;
  private static final ObjectReader READER =
      JsonMapper.shared().reader().with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /**
   * The members of a verdict's JSON that say whose it is.
   *
   * @param digest of its epoch and its trigger
   * @param version of the rules that judged it. Format levels before 5 did not save it
   */
  record Instance(
      String rule,
      @Nullable String node,
      long epoch,
      int index,
      long digest,
      @Nullable Integer version) {
    static Instance of(byte[] verdict) {
      return of(READER.readTree(verdict));
    }

    private static Instance of(JsonNode verdict) {
      long epoch = verdict.required("epoch").asLong();
      return new Instance(
          verdict.required("rule").asString(),
          verdict.has("node") ? verdict.get("node").asString() : null,
          epoch,
          verdict.path("index").asInt(0),
          verdict.has("trigger")
              ? ByteBuffer.wrap(Sha256.of(epoch + " " + verdict.get("trigger"))).getLong() | 1
              : NO_TRIGGER,
          verdict.path("version").asInt(0));
    }

    private int versionOrZero() {
      return version == null ? 0 : version;
    }

    private Group group() {
      return new Group(rule, node, epoch >>> Integer.SIZE);
    }

    private long numberInGroup() {
      return epoch << Integer.SIZE | index;
    }

    private long numberAndDigest() {
      return numberInGroup() ^ digest;
    }
  }

  private record Group(String rule, @Nullable String node, long era) {}

  /**
   * The numbers of those that were met, with their versions, and of the others, with their
   * triggers.
   */
  private record Members(Long2IntMap met, LongSet notMet, LongSet numbersAndDigests) {
    Members() {
      this(new Long2IntOpenHashMap(1), new LongOpenHashSet(1), new LongOpenHashSet(1));
    }
  }

  private final Map<Group, Members> groups = new HashMap<>();
  private final long roomBytes;
  private final ResealedEpochs resealed;
  private long size;

  Instances(long roomBytes, ResealedEpochs resealed) {
    this.roomBytes = roomBytes;
    this.resealed = resealed;
  }

  /** Returns whether it is new. */
  boolean add(Instance instance) {
    if (size * BYTES_OF_AN_INSTANCE + (long) groups.size() * BYTES_OF_A_GROUP > roomBytes) {
      throw new BadInput(
          "the topic has over %d verdicts from after a backup that was restored, and the connector needs a larger heap to leave them out"
              .formatted(size));
    }
    Members group = groups.computeIfAbsent(instance.group(), _ -> new Members());
    boolean isNew;
    if (instance.digest == NO_TRIGGER) {
      isNew = !group.met.containsKey(instance.numberInGroup());
      group.met.putIfAbsent(instance.numberInGroup(), instance.versionOrZero());
    } else {
      group.notMet.add(instance.numberInGroup());
      isNew = group.numbersAndDigests.add(instance.numberAndDigest());
    }
    size += isNew ? 1 : 0;
    return isNew;
  }

  /**
   * Where it cannot tell, the answer is no: a repeat does less harm than a loss. While it is empty,
   * this reads no JSON.
   */
  boolean hasThatOf(byte[] line) {
    if (size == 0) {
      return false;
    }
    JsonNode verdict = READER.readTree(line);
    Instance instance = Instance.of(verdict);
    Members group = groups.get(instance.group());
    if (group == null) {
      return false;
    }
    boolean isMet = instance.digest == NO_TRIGGER;
    boolean wasMet = group.met.containsKey(instance.numberInGroup());
    if (isMet ? wasMet : group.numbersAndDigests.contains(instance.numberAndDigest())) {
      return true;
    }
    boolean isOneMet = isMet ? group.notMet.contains(instance.numberInGroup()) : wasMet;
    if (!isOneMet || mayHaveMoved(verdict)) {
      return false;
    }
    // Indexes can also move unnoticed, as when a topic's late events are on time in its second
    // reading. So unless other rules explain that a met instance is broken, it may be another
    // event.
    int metByVersion = group.met.get(instance.numberInGroup());
    return !verdict.required("verdict").asString().equals("broken")
        || (metByVersion != 0 && metByVersion != instance.versionOrZero());
  }

  private boolean mayHaveMoved(JsonNode verdict) {
    return verdict.has("time")
        && resealed.has(
            verdict.required("node").asString(), Instant.parse(verdict.get("time").asString()));
  }
}
