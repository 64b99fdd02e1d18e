package obligo.control;

import java.util.List;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.model.Epochs;

/** Names the versions of the rules after the first, so that two histories can be compared. */
public record Lineage(List<Step> steps) {
  public static final Lineage NONE = new Lineage(List.of());

  /** See {@link Rulebook.Version}. */
  public record Step(long id, long notice) {}

  static Lineage of(Rulebook book) {
    return new Lineage(
        book.versions().stream().skip(1).map(it -> new Step(it.id(), it.notice())).toList());
  }

  public Lineage with(RuleVersion next) {
    long last = steps.isEmpty() ? 0 : steps.getLast().id;
    long id = Rulebook.idAfter(last, next.notice(), next.start(), next.text());
    return new Lineage(
        Stream.concat(steps.stream(), Stream.of(new Step(id, next.notice()))).toList());
  }

  public int version() {
    return steps.size() + 1;
  }

  /** Whether the other has all these versions, and no further one before that epoch. */
  boolean leadsTo(Lineage other, long limit) {
    int size = steps.size();
    return size <= other.steps.size()
        && other.steps.subList(0, size).equals(steps)
        && (size == other.steps.size() || other.steps.get(size).notice >= limit);
  }

  static Lineage read(ByteReader in) {
    return new Lineage(
        Lists.read(in, from -> new Step(from.readLong(), from.readAtMost(Epochs.FOREVER))));
  }

  void write(ByteWriter out) {
    Lists.write(
        steps,
        out,
        (step, to) -> {
          to.writeLong(step.id);
          to.writeVarint(step.notice);
        });
  }
}
