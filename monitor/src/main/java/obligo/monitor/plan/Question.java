package obligo.monitor.plan;

import java.util.List;
import obligo.language.FieldTest;
import obligo.model.Field;

/**
 * Probes of one strand that are asked together. An obligation is a question, an epoch and a key.
 */
public final class Question {
  private final int version;
  private final Strand strand;
  private final List<Probe> probes;
  private final List<Field> parameters;
  private final long first;
  private final long last;
  private final boolean everyMark;
  private final int hash;

  /** Takes probes of one strand in the edition {@code version}, in ascending order. */
  public Question(int version, List<Probe> probes) {
    this.version = version;
    this.strand = probes.getFirst().strand();
    this.probes = List.copyOf(probes);
    this.parameters =
        probes.stream()
            .flatMap(probe -> testsBesideKey(probe).stream())
            .filter(FieldTest.Bound.class::isInstance)
            .map(test -> ((FieldTest.Bound) test).triggerField())
            .distinct()
            .toList();
    this.first = probes.stream().mapToLong(probe -> probe.need().first()).min().orElseThrow();
    this.last = probes.stream().mapToLong(probe -> probe.need().last()).max().orElseThrow();
    this.everyMark = probes.stream().anyMatch(probe -> probe.need().everyMark());
    this.hash = probes.stream().mapToInt(Probe::id).reduce(version, (sum, id) -> 1009 * sum + id);
  }

  private static List<FieldTest> testsBesideKey(Probe probe) {
    return switch (probe.target()) {
      case Probe.Events events -> events.otherTests();
      case Probe.StateKey key -> key.tests();
    };
  }

  public int version() {
    return version;
  }

  public Strand strand() {
    return strand;
  }

  public List<Probe> probes() {
    return probes;
  }

  /** A question about a state has just that one probe. */
  public boolean ofState() {
    return probes.getFirst().target() instanceof Probe.StateKey;
  }

  /** The trigger's fields, beside its key, that the settler must be told. */
  public List<Field> parameters() {
    return parameters;
  }

  /** The first epoch that it asks about, counted from the trigger's. */
  public long first() {
    return first;
  }

  public long last() {
    return last;
  }

  /** See {@link Need#everyMark}. */
  public boolean needsEveryMark() {
    return everyMark;
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Question that
            && hash == that.hash
            && version == that.version
            && probes.equals(that.probes));
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
