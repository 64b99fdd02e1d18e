package obligo.formats;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Translates the types of events that were declared after a cluster's start. A restore of the log
 * can give the number of such a type to another, while journals still hold its events. So journals
 * name it by a <b>code</b>, which is a digest of its declaration. One thread at a time may use an
 * instance.
 */
public final class AddedTypes {
  /** Above the number of any type. */
  private static final int FIRST_CODE = 1 << 24;

  private final Supplier<Schema> newest;
  private Map<Integer, Integer> numbers = Map.of();
  private @Nullable Schema indexed;

  /** The schema is asked for only when a code is new. It may grow, but may not change otherwise. */
  public AddedTypes(Supplier<Schema> newest) {
    this.newest = newest;
  }

  /** A batch of a schema, as a journal must hold it. */
  public static Batch coded(Batch batch, Schema first, Schema schema) {
    Map<Integer, Integer> codes = new HashMap<>();
    return retyped(
        batch,
        type -> type >= first.types().size(),
        type -> codes.computeIfAbsent(type, unused -> codeOf(schema.type(type))));
  }

  /** The number by which a journal names a type. */
  public static int storedType(EventType type, Schema first) {
    return type.id() < first.types().size() ? type.id() : codeOf(type);
  }

  /** A journal's batch as rules read it. Events whose declaration is not known are undeclared. */
  public Batch numbered(Batch batch) {
    return retyped(batch, type -> type >= FIRST_CODE, this::numberOf);
  }

  /** Throws {@link BadInput} if journals could not tell two of these types apart. */
  public static void requireDistinct(Schema schema) {
    Map<Integer, EventType> byCode = new HashMap<>();
    for (EventType type : schema.types()) {
      EventType other = byCode.put(codeOf(type), type);
      if (other != null) {
        throw new BadInput(
            "the events '%s' and '%s' happen to have the same digest; give the new one another name"
                .formatted(other.name(), type.name()));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // To compare two schemas is to read all of them.
  private int numberOf(int code) {
    if (!numbers.containsKey(code) && newest.get() != indexed) {
      indexed = newest.get();
      numbers = new HashMap<>();
      indexed.types().forEach(type -> numbers.put(codeOf(type), type.id()));
    }
    return numbers.getOrDefault(code, Event.UNDECLARED.type());
  }

  private static int codeOf(EventType type) {
    var declaration = new StringBuilder(type.name());
    type.fields()
        .forEach(
            field ->
                declaration
                    .append(' ')
                    .append(field.name())
                    .append(':')
                    .append(field.declared().toString().toUpperCase(Locale.ROOT)));
    long digest = ByteBuffer.wrap(Sha256.of(declaration.toString())).getLong();
    return FIRST_CODE + Math.floorMod(digest, Integer.MAX_VALUE - 1 - FIRST_CODE);
  }

  private static Batch retyped(Batch batch, IntPredicate changes, IntUnaryOperator newType) {
    // Both kinds of change are to the higher types.
    int highest = -1;
    for (int i = 0; i < batch.events().size(); i++) {
      highest = Math.max(highest, batch.events().get(i).type());
    }
    if (!changes.test(highest)) {
      return batch;
    }
    List<Event> events =
        batch.events().stream()
            .map(
                event ->
                    changes.test(event.type())
                        ? as(newType.applyAsInt(event.type()), event)
                        : event)
            .toList();
    return new Batch(
        batch.epoch(),
        batch.offset(),
        events,
        batch.end(),
        batch.through(),
        batch.restate(),
        batch.close());
  }

  private static Event as(int type, Event event) {
    return type < 0 ? Event.UNDECLARED : new Event(type, event.words(), event.texts());
  }
}
