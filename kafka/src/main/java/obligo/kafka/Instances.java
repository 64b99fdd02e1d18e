package obligo.kafka;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.OptionalInt;
import obligo.formats.Sha256;
import obligo.storage.state.ScratchMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The instances whose verdicts a topic got before a restore. A restore can give an event's index to
 * another, so they are known by their triggers too. Met verdicts have none. A trigger alone never
 * names one, since two events can be equal.
 */
final class Instances {
  private static final String NOT_MET = "not met";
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

    private String key(String kind) {
      return rule + " " + node + " " + epoch + " " + index + " " + kind;
    }

    private String keyWithTrigger(long itsDigest) {
      return key(Long.toHexString(itsDigest));
    }
  }

  /** Each has a key with its trigger, and one more unless it was met. */
  private final ScratchMap versions;

  private final ResealedEpochs resealed;

  Instances(ScratchMap empty, ResealedEpochs resealed) {
    this.versions = empty;
    this.resealed = resealed;
  }

  /** Returns whether it is new. */
  boolean add(Instance instance) {
    if (instance.digest != NO_TRIGGER) {
      versions.add(instance.key(NOT_MET), instance.versionOrZero());
    }
    return versions.add(instance.keyWithTrigger(instance.digest), instance.versionOrZero());
  }

  /**
   * Where it cannot tell, the answer is no: a repeat does less harm than a loss. While it is empty,
   * this reads no JSON.
   */
  boolean hasThatOf(byte[] line) {
    if (versions.isEmpty()) {
      return false;
    }
    JsonNode verdict = READER.readTree(line);
    Instance instance = Instance.of(verdict);
    if (versions.get(instance.keyWithTrigger(instance.digest)).isPresent()) {
      return true;
    }
    boolean isMet = instance.digest == NO_TRIGGER;
    OptionalInt otherVerdict =
        versions.get(isMet ? instance.key(NOT_MET) : instance.keyWithTrigger(NO_TRIGGER));
    if (otherVerdict.isEmpty() || mayHaveMoved(verdict)) {
      return false;
    }
    // Indexes can also move unnoticed, as when a topic's late events are on time in its second
    // reading. So unless other rules explain that a met instance is broken, it may be another
    // event.
    int metByVersion = otherVerdict.getAsInt();
    return !verdict.required("verdict").asString().equals("broken")
        || (metByVersion != 0 && metByVersion != instance.versionOrZero());
  }

  private boolean mayHaveMoved(JsonNode verdict) {
    return verdict.has("time")
        && resealed.has(
            verdict.required("node").asString(), Instant.parse(verdict.get("time").asString()));
  }
}
