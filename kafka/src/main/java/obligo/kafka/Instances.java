package obligo.kafka;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import obligo.formats.Sha256;
import obligo.kafka.RuleBases.Basis;
import obligo.model.EventType;
import obligo.model.Schema;
import obligo.storage.state.ScratchMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The instances whose verdicts a topic got before a restore. A restore can give a source's event
 * another index or epoch, so they are known by their triggers and the epochs in which those
 * happened. Two events can be equal, so that names one only through {@link EqualTriggers}. A met
 * verdict has no trigger if it is a ledger's, or was logged for no sink.
 */
final class Instances {
  private static final String NOT_MET = "not met";
  private static final String TYPES = " types";
  private static final String MEANING = " meaning";
  private static final String HAD_MORE_FIELDS = " and added fields";
  private static final long NO_TRIGGER = 0;
  private static final ObjectReader READER =
      JsonMapper.shared().reader().with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /**
   * The members of a verdict's JSON that say whose it is.
   *
   * @param digest of its trigger and the epoch in which that happened
   * @param version of the rules that judged it. Format levels before 5 did not save it
   * @param basis known only for a topic's event, and only if it was noted when it was written
   * @param delay by how many epochs its trigger came late, if it did
   * @param fields which ones its trigger's type had then. Known only for a source's event, likewise
   */
  record Instance(
      String rule,
      @Nullable String node,
      long epoch,
      int index,
      long digest,
      @Nullable Integer version,
      @Nullable Basis basis,
      @Nullable Integer delay,
      @Nullable Integer fields) {
    static Instance of(byte[] verdict) {
      return of(READER.readTree(verdict), null, null);
    }

    private static Instance of(JsonNode verdict, @Nullable Basis basis, @Nullable Integer fields) {
      long epoch = verdict.required("epoch").asLong();
      long own = verdict.path("own_epoch").asLong(epoch);
      return new Instance(
          verdict.required("rule").asString(),
          verdict.has("node") ? verdict.get("node").asString() : null,
          epoch,
          verdict.path("index").asInt(0),
          verdict.has("trigger") ? digestOf(own, verdict.get("trigger").toString()) : NO_TRIGGER,
          verdict.path("version").asInt(0),
          basis,
          own == epoch ? null : Math.toIntExact(epoch - own),
          fields);
    }

    private Instance withTrigger(String trigger) {
      long other = digestOf(delay == null ? epoch : epoch - delay, trigger);
      return new Instance(rule, node, epoch, index, other, version, basis, delay, fields);
    }

    private static long digestOf(long epoch, String trigger) {
      return ByteBuffer.wrap(Sha256.of(epoch + " " + trigger)).getLong() | 1;
    }

    private boolean isOfOtherRulesThan(int savedVersion) {
      return savedVersion != 0 && savedVersion != versionOrZero();
    }

    private int versionOrZero() {
      return version == null ? 0 : version;
    }

    private String key(String kind) {
      return rule + " " + node + " " + epoch + " " + index + " " + kind;
    }

    private String keyOfKind(boolean isMet) {
      return isMet ? keyWithTrigger(NO_TRIGGER) : key(NOT_MET);
    }

    private String keyWithTrigger(long itsDigest) {
      return key(Long.toHexString(itsDigest));
    }
  }

  /** Each has a key with its trigger, and one more unless it was met. */
  private final ScratchMap versions;

  /** By node, the last epoch that has any of them. */
  private final Map<String, Long> lastEpochs = new HashMap<>();

  /** The same for those that lack a trigger, or the fields that it could have had. */
  private final Map<String, Long> lastVagueEpochs = new HashMap<>();

  private final EqualTriggers equalTriggers;
  private final ResealedEpochs resealed;
  private final RuleBases bases;
  private final Schema first;

  /** {@code first} has the events that the cluster began with. */
  Instances(ScratchMap empty, ResealedEpochs resealed, RuleBases bases, Schema first) {
    this.bases = bases;
    this.versions = empty;
    this.equalTriggers = new EqualTriggers(empty);
    this.resealed = resealed;
    this.first = first;
  }

  /** For a verdict that is read back from the topic, whose rules may have been undone. */
  List<Instance> namesOf(byte[] line) {
    return namesOf(READER.readTree(line), false);
  }

  /** For a verdict that the log has now. */
  List<Instance> namesOfLogged(byte[] line) {
    return namesOf(READER.readTree(line), true);
  }

  /** A trigger with added fields gets a second name without them, since a restore may undo them. */
  private List<Instance> namesOf(JsonNode verdict, boolean isLogged) {
    Basis basis = isLogged && isReadAgain(verdict) ? basisOf(verdict) : null;
    Instance it = Instance.of(verdict, basis, isLogged ? fieldsOf(verdict) : null);
    JsonNode bare = withoutAddedFields(verdict, isLogged);
    if (bare.equals(verdict.path("trigger"))) {
      return List.of(it);
    }
    return List.of(it, it.withTrigger(bare + HAD_MORE_FIELDS));
  }

  private @Nullable Integer fieldsOf(JsonNode verdict) {
    return verdict.has("trigger") && resealed.hasASource(verdict.path("node").asString(""))
        ? bases.fieldsOf(
            verdict.get("trigger").path("type").asString(""), verdict.required("version").asInt())
        : null;
  }

  /** Of a type that was itself added, any optional field may be a later addition. */
  private JsonNode withoutAddedFields(JsonNode verdict, boolean isLogged) {
    JsonNode trigger = verdict.path("trigger");
    String name = trigger.path("type").asString("");
    Optional<EventType> original = first.type(name);
    if (original.isPresent()) {
      return only(field -> original.get().field(field).isPresent(), "", trigger);
    } else if (!isLogged || name.isEmpty()) {
      return trigger;
    }
    return bases
        .eventsOf(verdict.required("version").asInt())
        .type(name)
        .<JsonNode>map(
            type ->
                only(
                    field -> type.field(field).filter(it -> !it.isOptional()).isPresent(),
                    "",
                    trigger))
        .orElse(trigger);
  }

  private static ObjectNode only(Predicate<String> fields, String prefix, JsonNode members) {
    ObjectNode kept = JsonMapper.shared().createObjectNode();
    for (var member : members.properties()) {
      String name = prefix + member.getKey();
      if (name.equals("type") || fields.test(name)) {
        kept.set(member.getKey(), member.getValue());
      } else {
        ObjectNode nested = only(fields, name + ".", member.getValue());
        if (!nested.isEmpty()) {
          kept.set(member.getKey(), nested);
        }
      }
    }
    return kept;
  }

  /** Returns whether it is new. */
  boolean add(Instance instance) {
    if (instance.node != null) {
      lastEpochs.merge(instance.node, instance.epoch, Math::max);
      if (instance.fields == null) {
        lastVagueEpochs.merge(instance.node, instance.epoch, Math::max);
      }
    }
    boolean isNew =
        versions.add(instance.keyWithTrigger(instance.digest), instance.versionOrZero());
    if (isNew && instance.digest != NO_TRIGGER) {
      versions.add(instance.key(NOT_MET), instance.versionOrZero());
      equalTriggers.addWritten(instance);
    }
    if (isNew && instance.basis != null) {
      String kind = instance.keyOfKind(instance.digest == NO_TRIGGER);
      versions.add(kind + TYPES, instance.basis.types());
      versions.add(kind + MEANING, instance.basis.meaning());
    }
    return isNew;
  }

  boolean isEmpty() {
    return versions.isEmpty();
  }

  void clear() {
    versions.close();
    lastEpochs.clear();
    lastVagueEpochs.clear();
  }

  EqualTriggers equalTriggers() {
    return equalTriggers;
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
    Instance instance = Instance.of(verdict, null, null);
    boolean isAtItsIndex = isAtItsIndex(instance, instance.digest);
    if (instance.digest == NO_TRIGGER) {
      return isAtItsIndex || hadTheOtherKind(instance, verdict);
    } else if (equalTriggers.pairOff(instance, isAtItsIndex, () -> mayHaveAnotherPlace(verdict))) {
      return true;
    } else if (isAtItsIndex) {
      return false;
    } else if (wasMetWithNoTrigger(instance, verdict)) {
      return true;
    }
    String bare = withoutAddedFields(verdict, true).toString();
    var bareNames =
        List.of(instance.withTrigger(bare), instance.withTrigger(bare + HAD_MORE_FIELDS));
    for (Instance name : bareNames) {
      OptionalInt then = equalTriggers.fieldsOfWritten(name);
      if (then.isPresent() && !Objects.equals(fieldsOf(verdict), then.getAsInt())) {
        return equalTriggers.pairOff(
            name, isAtItsIndex(name, name.digest), () -> mayHaveAnotherPlace(verdict));
      }
    }
    if (bareNames.stream().anyMatch(this::isAtItsIndexByOtherRules)) {
      return !mayHaveMoved(verdict);
    }
    return hadTheOtherKind(instance, verdict);
  }

  private boolean isAtItsIndex(Instance instance, long digest) {
    return versions.get(instance.keyWithTrigger(digest)).isPresent();
  }

  private boolean isAtItsIndexByOtherRules(Instance name) {
    return name.isOfOtherRulesThan(versions.get(name.keyWithTrigger(name.digest)).orElse(0));
  }

  /** As it was before format level 10. */
  private boolean wasMetWithNoTrigger(Instance it, JsonNode verdict) {
    return verdict.required("verdict").asString().equals("met") && isAtItsIndex(it, NO_TRIGGER);
  }

  private boolean mayHaveAnotherPlace(JsonNode verdict) {
    return isReadAgain(verdict) || verdict.has("own_epoch") || mayHaveMoved(verdict);
  }

  /** For a verdict that it cannot find: whether its event may have had one under another name. */
  boolean mayHaveThatOf(byte[] line) {
    if (lastEpochs.isEmpty()) {
      return false;
    }
    JsonNode verdict = READER.readTree(line);
    long lastEpoch =
        (verdict.has("trigger") ? lastVagueEpochs : lastEpochs)
            .getOrDefault(verdict.path("node").asString(""), Long.MIN_VALUE);
    return verdict.path("own_epoch").asLong(verdict.required("epoch").asLong()) <= lastEpoch
        && mayHaveAnotherPlace(verdict);
  }

  /**
   * One of the two has no trigger, so only the index says that the event is the same. Indexes can
   * move unnoticed. So unless a change of the rule explains that a met instance is broken, it may
   * be another event.
   */
  private boolean hadTheOtherKind(Instance instance, JsonNode verdict) {
    String other = instance.keyOfKind(instance.digest != NO_TRIGGER);
    OptionalInt version = versions.get(other);
    if (version.isEmpty() || mayHaveMoved(verdict)) {
      return false;
    }
    boolean isBroken = verdict.required("verdict").asString().equals("broken");
    boolean isOfOtherRules = instance.isOfOtherRulesThan(version.getAsInt());
    OptionalInt types = versions.get(other + TYPES);
    if (!isReadAgain(verdict)) {
      return !isBroken || isOfOtherRules;
    } else if (types.isEmpty()) {
      return !isBroken && !isOfOtherRules;
    }
    var then = new Basis(types.getAsInt(), versions.get(other + MEANING).orElseThrow());
    Basis now = basisOf(verdict);
    return now.givesTheIndexesOf(then) && (!isBroken || now.meaning() != then.meaning());
  }

  private boolean isReadAgain(JsonNode verdict) {
    return resealed.isReadAgain(verdict.path("node").asString(""));
  }

  private Basis basisOf(JsonNode verdict) {
    return bases.of(verdict.required("rule").asString(), verdict.required("version").asInt());
  }

  private boolean mayHaveMoved(JsonNode verdict) {
    return verdict.has("time")
        && resealed.has(
            verdict.required("node").asString(), Instant.parse(verdict.get("time").asString()));
  }
}
