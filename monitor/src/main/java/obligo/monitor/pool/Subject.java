package obligo.monitor.pool;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.language.FieldTest;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.letters.Values;
import obligo.monitor.plan.Keys;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.monitor.plan.Strand;

/** What one pool is about: the events that the probes of one strand could match. */
final class Subject {
  /**
   * The events of one type.
   *
   * @param fields those that some probe tests; no others leave the member
   * @param filters the probes, with only their tests against constants
   */
  private record Kind(
      EventType type, List<Field> key, List<Field> fields, List<Probe.Events> filters) {}

  final int version;

  /** The strand's first probe, by which it is named in letters. */
  final int probe;

  final List<Integer> members;
  private final Strand strand;
  final long lookBack;
  private final List<Kind> kinds = new ArrayList<>();
  private final Map<Integer, Kind> byType = new HashMap<>();

  Subject(Plan plan, List<Probe> probes, List<Integer> members) {
    this.version = plan.version().number();
    this.probe = probes.getFirst().id();
    this.members = members;
    this.strand = probes.getFirst().strand();
    this.lookBack =
        probes.stream().mapToLong(each -> Math.max(0, -each.need().first())).max().orElse(0);
    List<Probe.Events> targets = probes.stream().map(each -> (Probe.Events) each.target()).toList();
    for (int type :
        targets.stream().map(target -> target.index().eventType()).distinct().toList()) {
      List<Probe.Events> ofType =
          targets.stream().filter(target -> target.index().eventType() == type).toList();
      List<Field> key = ofType.getFirst().index().fields();
      Stream<Field> tested =
          ofType.stream().flatMap(target -> target.otherTests().stream()).map(FieldTest::field);
      kinds.add(
          new Kind(
              plan.version().ruleSet().schema().type(type),
              key,
              Stream.concat(key.stream(), tested).distinct().toList(),
              ofType.stream().map(Subject::withoutTrigger).toList()));
      byType.put(type, kinds.getLast());
    }
  }

  /** The partition whose hub pools this key. Fingerprints use the hash's own leading bits. */
  static int partitionOf(long keyHash, int partitions) {
    return Math.floorMod(HashCommon.murmurHash3(keyHash), partitions);
  }

  /** The partition that needs this event, or -1 if no probe could match it. */
  int partitionOf(Event event, int partitions) {
    Kind kind = byType.get(event.type());
    if (kind != null) {
      for (Probe.Events filter : kind.filters) {
        if (filter.restMatches(event, Event.UNDECLARED)) {
          return partitionOf(Keys.hash(event, kind.key), partitions);
        }
      }
    }
    return -1;
  }

  void write(List<Event> events, BitWriter out) {
    for (Kind kind : kinds) {
      List<Event> ofKind = events.stream().filter(event -> event.type() == kind.type.id()).toList();
      out.writeSmall(ofKind.size());
      ofKind.forEach(event -> Values.write(event, kind.fields, out));
    }
  }

  List<Event> read(BitReader in) {
    List<Event> events = new ArrayList<>();
    for (Kind kind : kinds) {
      for (int left = in.readCount(); left > 0; left--) {
        events.add(Values.blank(kind.type));
        Values.read(events.getLast(), kind.fields, in);
      }
    }
    return events;
  }

  boolean covers(Question question) {
    return question.version() == version && question.strand().equals(strand);
  }

  void writeName(BitWriter out) {
    out.writeSmall(version - 1);
    out.writeSmall(probe);
  }

  private static Probe.Events withoutTrigger(Probe.Events target) {
    List<FieldTest> constant =
        target.otherTests().stream().filter(test -> !(test instanceof FieldTest.Bound)).toList();
    return new Probe.Events(target.index(), List.of(), constant);
  }
}
