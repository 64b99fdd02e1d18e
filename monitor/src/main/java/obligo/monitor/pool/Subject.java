package obligo.monitor.pool;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import obligo.language.FieldTest;
import obligo.language.Place;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Layout;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.plan.Keys;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.monitor.plan.Strand;
import org.jspecify.annotations.Nullable;

/** What pools are about: the events that the probes of one strand could match. */
final class Subject {
  /** A version of the rules, and the first probe of a strand there. */
  record Name(int version, int probe) {
    void write(BitWriter out) {
      out.writeSmall(version - 1);
      out.writeSmall(probe);
    }

    static Name read(BitReader in) {
      return new Name(in.readAtMost(Integer.MAX_VALUE - 1) + 1, in.readAtMost(Integer.MAX_VALUE));
    }
  }

  /**
   * The events of one type.
   *
   * @param rows packs the fields that some probe tests; no others leave the member
   * @param filters each probe's tests against constants
   */
  private record Kind(List<Field> key, Rows rows, List<List<FieldTest>> filters) {
    boolean mayMatch(Event event) {
      for (int i = 0; i < filters.size(); i++) {
        if (Probe.passes(filters.get(i), event, Event.UNDECLARED)) {
          return true;
        }
      }
      return false;
    }
  }

  private static final int MOST_SAMPLED = 256;

  final Name name;

  /** Empty if each trigger names the one node to ask. */
  final List<Integer> group;

  final long lookBack;

  /** The first epoch of its version. */
  final long start;

  /** A guess at what a whole key takes in a letter. */
  final int keyBytes;

  private final Strand strand;
  private final List<Kind> kinds = new ArrayList<>();
  private final @Nullable Kind[] byType;

  Subject(Plan plan, List<Probe> probes) {
    var schema = plan.version().ruleSet().schema();
    name = new Name(plan.version().number(), probes.getFirst().id());
    start = plan.version().start();
    strand = probes.getFirst().strand();
    group = strand.place() instanceof Place.Named named ? named.members() : List.of();
    keyBytes = strand.key().stream().mapToInt(Subject::usualBytes).sum();
    lookBack = probes.stream().mapToLong(each -> Math.max(0, -each.need().first())).max().orElse(0);
    byType = new Kind[schema.types().size()];
    List<Probe.Events> targets = probes.stream().map(each -> (Probe.Events) each.target()).toList();
    for (int type :
        targets.stream().map(target -> target.index().eventType()).distinct().toList()) {
      List<Probe.Events> ofType =
          targets.stream().filter(target -> target.index().eventType() == type).toList();
      kinds.add(kindOf(schema.type(type), ofType));
      byType[type] = kinds.getLast();
    }
  }

  boolean isAtGroup() {
    return !group.isEmpty();
  }

  /** Among how many hubs each member's events are shared out. */
  int hubsOfAMember(Layout layout) {
    return isAtGroup() ? layout.partitions() : 1;
  }

  int addressee(Event trigger) {
    return (int) trigger.words()[((Place.Addressed) strand.place()).triggerField().slot()];
  }

  /** The partition whose hub pools what this trigger asks about. */
  int partitionAsked(Event trigger, Layout layout) {
    return isAtGroup()
        ? partitionOf(strand.keyHash(trigger), layout)
        : layout.partitionOf(addressee(trigger));
  }

  /** The events that a probe could match: at a group by partition, and otherwise in one part. */
  List<List<Event>> divide(List<Event> events, Layout layout) {
    List<List<Event>> parts =
        Stream.<List<Event>>generate(ArrayList::new).limit(hubsOfAMember(layout)).toList();
    for (Event event : events) {
      if (isFed(event)) {
        parts.get(isAtGroup() ? partitionOf(keyHash(event), layout) : 0).add(event);
      }
    }
    return parts;
  }

  /** Of an event that is fed. */
  long keyHash(Event event) {
    return Keys.hash(event, Objects.requireNonNull(byType[event.type()]).key);
  }

  /** An estimate, from some of the events. */
  double bytesToFeed(List<Event> events) {
    int stride = 1 + events.size() / MOST_SAMPLED;
    List<Event> sample = new ArrayList<>();
    for (int i = 0; i < events.size(); i += stride) {
      if (isFed(events.get(i))) {
        sample.add(events.get(i));
      }
    }
    return (double) stride * write(sample).length;
  }

  byte[] write(List<Event> events) {
    BitWriter out = new BitWriter();
    kinds.forEach(kind -> kind.rows.write(events, out));
    return out.finish();
  }

  /** No bytes are no events. */
  List<Event> read(byte[] bytes) {
    BitReader in = new BitReader(bytes);
    List<Event> events = new ArrayList<>();
    for (Kind kind : bytes.length == 0 ? List.<Kind>of() : kinds) {
      events.addAll(kind.rows.read(in));
    }
    return events;
  }

  boolean covers(Question question) {
    return question.version() == name.version && question.strand().equals(strand);
  }

  private boolean isFed(Event event) {
    Kind kind = event.type() < 0 || event.type() >= byType.length ? null : byType[event.type()];
    return kind != null && kind.mayMatch(event);
  }

  /** Fingerprints use the hash's own leading bits. */
  private static int partitionOf(long keyHash, Layout layout) {
    return Math.floorMod(HashCommon.murmurHash3(keyHash), layout.partitions());
  }

  private static Kind kindOf(EventType type, List<Probe.Events> targets) {
    List<Field> key = targets.getFirst().index().fields();
    Stream<Field> tested =
        targets.stream().flatMap(target -> target.otherTests().stream()).map(FieldTest::field);
    List<List<FieldTest>> filters =
        targets.stream().map(Subject::constantTests).distinct().toList();
    return new Kind(
        key,
        new Rows(type, Stream.concat(key.stream(), tested).distinct().toList()),
        filters.contains(List.of()) ? List.of(List.of()) : filters);
  }

  private static List<FieldTest> constantTests(Probe.Events target) {
    return target.otherTests().stream().filter(test -> !(test instanceof FieldTest.Bound)).toList();
  }

  private static int usualBytes(Field field) {
    return switch (field.type()) {
      case UUID, TEXT -> 16;
      case INT -> 2;
      case BOOL, NODE -> 1;
    };
  }
}
