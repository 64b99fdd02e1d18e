package obligo.monitor.plan;

import java.util.ArrayList;
import java.util.List;
import obligo.model.Field;
import obligo.model.FieldType;
import org.jspecify.annotations.Nullable;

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
  private final boolean manySightings;
  private final boolean ofState;
  private final boolean keysRepeat;
  private final boolean mayEndEarly;
  private final boolean hasTexts;
  private final int indexes;
  private final int hash;
  private @Nullable Abridgement abridgement;

  /** Takes probes of one strand in the version {@code version}, in ascending order. */
  public Question(int version, List<Probe> probes) {
    this.version = version;
    this.strand = probes.getFirst().strand();
    this.probes = List.copyOf(probes);
    this.ofState = probes.getFirst().target() instanceof Probe.StateKey;
    this.keysRepeat = strand.keysRepeat();
    // Plain loops: where rules have many shapes, nearly every event brings a new question.
    List<Field> told = new ArrayList<>(0);
    long from = Long.MAX_VALUE;
    long to = Long.MIN_VALUE;
    boolean marks = false;
    boolean many = false;
    boolean earliest = true;
    int used = 0;
    int sum = version;
    for (Probe probe : probes) {
      for (Field field : probe.parameters()) {
        if (!told.contains(field)) {
          told.add(field);
        }
      }
      from = Math.min(from, probe.need().first());
      to = Math.max(to, probe.need().last());
      marks |= probe.need().everyMark();
      earliest &= probe.need().order() == Need.Order.EARLIEST;
      used |= probe.target() instanceof Probe.Events events ? events.index().bit() : 0;
      many |= probe.need().isLarge();
      sum = 1009 * sum + probe.id();
    }
    this.parameters = List.copyOf(told);
    this.hasTexts = anyText(strand.key()) || anyText(told);
    this.first = from;
    this.last = to;
    this.everyMark = marks;
    this.manySightings = many;
    this.mayEndEarly = earliest;
    this.indexes = used;
    this.hash = sum;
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

  /** The question as it is usually put to another node. */
  public Abridgement abridgement() {
    if (abridgement == null) {
      abridgement = new Abridgement(this);
    }
    return abridgement;
  }

  /** See {@link Strand#keysRepeat}. */
  public boolean keysRepeat() {
    return keysRepeat;
  }

  /** Whether its probes want only the earliest sightings, so that they can have had enough. */
  public boolean mayEndEarly() {
    return mayEndEarly;
  }

  /** The {@linkplain KeyIndex#bit bits} of the indexes that its probes use. */
  public int indexes() {
    return indexes;
  }

  /** A question about a state has just that one probe. */
  public boolean ofState() {
    return ofState;
  }

  /** The trigger's fields, beside its key, that the settler must be told. */
  public List<Field> parameters() {
    return parameters;
  }

  /** Whether its key or one of its parameters is a text. */
  public boolean hasTexts() {
    return hasTexts;
  }

  /** The first epoch that it asks about, counted from the trigger's. */
  public long first() {
    return first;
  }

  public long last() {
    return last;
  }

  /** See {@link Need#isLarge}. */
  public boolean takesManySightings() {
    return manySightings;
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
            && hasProbes(that.probes));
  }

  private static boolean anyText(List<Field> fields) {
    for (Field field : fields) {
      if (field.type() == FieldType.TEXT) {
        return true;
      }
    }
    return false;
  }

  /** Within one version a probe's number tells it apart, and a record's equals reads all of it. */
  private boolean hasProbes(List<Probe> others) {
    boolean same = probes.size() == others.size();
    for (int i = 0; same && i < probes.size(); i++) {
      same = probes.get(i).id() == others.get(i).id();
    }
    return same;
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
