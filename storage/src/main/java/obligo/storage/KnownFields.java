package obligo.storage;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * From which epochs on a journal holds the fields that were added to events. Before that its leader
 * may have taken them for payload.
 *
 * @param digest with {@code fromEpoch}, the last {@link Step}
 * @param earlier the steps before that, oldest first
 */
public record KnownFields(long digest, long fromEpoch, List<Step> earlier) {
  public static final KnownFields NONE = new KnownFields(0, 0, List.of());

  /**
   * All the added fields of some version of the rules are held from an epoch on.
   *
   * @param digest of those fields, or 0 for none
   */
  public record Step(long digest, long fromEpoch) {
    public static Step read(ByteReader in) {
      return new Step(in.readVarint(), in.readVarint());
    }

    public void write(ByteWriter out) {
      out.writeVarint(digest);
      out.writeVarint(fromEpoch);
    }
  }

  public KnownFields then(Step step) {
    // A snapshot has the steps of the commands after it too, and those are applied again.
    List<Step> before = steps().stream().takeWhile(each -> !each.equals(step)).toList();
    return new KnownFields(step.digest, step.fromEpoch, before);
  }

  /** One for each time that its leader heard of other fields, oldest first. */
  public List<Step> steps() {
    return equals(NONE)
        ? List.of()
        : Stream.concat(earlier.stream(), Stream.of(new Step(digest, fromEpoch))).toList();
  }

  /**
   * Since when it has held some fields without a break, if it holds them now.
   *
   * @param hasThem whether the fields with a digest include them
   */
  public OptionalLong heldFrom(LongPredicate hasThem) {
    return steps().reversed().stream()
        .takeWhile(step -> hasThem.test(step.digest))
        .mapToLong(Step::fromEpoch)
        .min();
  }
}
