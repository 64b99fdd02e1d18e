package obligo.formats;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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
  private final Map<Integer, EventForms> byStoredType = new HashMap<>();
  private boolean hasAddedFields;
  private @Nullable Schema indexed;

  /** The schema is asked for for each batch. It may grow, but may not change otherwise. */
  public AddedTypes(Supplier<Schema> newest) {
    this.newest = newest;
  }

  /** A batch of a schema, as a journal must hold it. */
  public static Batch coded(Batch batch, Schema first, Schema schema) {
    if (!schema.isLaterThan(first)) {
      return batch;
    }
    Map<Integer, UnaryOperator<Event>> byType = new HashMap<>();
    return mapped(
        batch,
        event ->
            event.type() < 0
                ? event
                : byType
                    .computeIfAbsent(event.type(), id -> storing(schema.type(id), first))
                    .apply(event));
  }

  /** Makes events of a type what a journal must hold. */
  public static UnaryOperator<Event> storing(EventType type, Schema first) {
    int storedType = type.id() < first.types().size() ? type.id() : codeOf(type.form(0));
    var forms = new EventForms(type);
    return event -> forms.stored(event, storedType);
  }

  /**
   * A journal's batch as rules read it, with each event in its newest {@linkplain EventForms form}.
   * Events whose declaration is not known are undeclared.
   */
  public Batch numbered(Batch batch) {
    return numbered(batch, newest);
  }

  /**
   * The same, for a reader who looks at fields also in the epochs before they were held. An event
   * of a form that was undone keeps only the added fields that its epoch is known to hold.
   */
  public Batch numbered(Batch batch, Supplier<Schema> held) {
    follow(newest.get());
    // This is the first to read each event, and a plain loop waits for many of them at once.
    int greatestType = 0;
    for (Event event : batch.events()) {
      greatestType = Math.max(greatestType, event.type());
    }
    return hasAddedFields || greatestType >= EventForms.EXTENDED
        ? mapped(batch, event -> read(event, held))
        : batch;
  }

  public Event numbered(Event stored) {
    follow(newest.get());
    return read(stored, newest);
  }

  /** Of the fields that were added to events, or 0 if there are none. It fits in a JSON number. */
  public static long digestOfFields(Schema schema) {
    return schema.types().stream()
        .filter(type -> !type.added().isEmpty())
        .mapToLong(AddedTypes::codeOf)
        .sum();
  }

  /** Throws {@link BadInput} if journals could not tell two of these types apart. */
  public static void requireDistinct(Schema schema) {
    Map<Integer, EventType> byCode = new HashMap<>();
    for (EventType type : schema.types()) {
      EventType other = byCode.put(codeOf(type.form(0)), type);
      if (other != null) {
        throw new BadInput(
            "the events '%s' and '%s' happen to have the same digest; give the new one another name"
                .formatted(other.name(), type.name()));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // To compare two schemas is to read all of them.
  private void follow(Schema schema) {
    if (schema == indexed) {
      return;
    }
    indexed = schema;
    hasAddedFields = schema.addedFields() > 0;
    byStoredType.clear();
  }

  private Event read(Event stored, Supplier<Schema> held) {
    if (byStoredType.isEmpty()) {
      for (EventType type : Objects.requireNonNull(indexed).types()) {
        var forms = new EventForms(type);
        byStoredType.put(type.id(), forms);
        byStoredType.put(forms.digest(0), forms);
      }
    }
    EventForms forms = byStoredType.get(EventForms.storedTypeOf(stored));
    return forms == null
        ? Event.UNDECLARED
        : forms.read(stored, () -> addedFieldsOf(forms.form(0).id(), held.get()));
  }

  private static int addedFieldsOf(int type, Schema schema) {
    return type < schema.types().size() ? schema.type(type).added().size() : 0;
  }

  static int codeOf(EventType type) {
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

  private static Batch mapped(Batch batch, UnaryOperator<Event> change) {
    List<Event> events = batch.events().stream().map(change).toList();
    return new Batch(
        batch.epoch(),
        batch.offset(),
        events,
        batch.end(),
        batch.through(),
        batch.restate(),
        batch.close(),
        batch.marks());
  }
}
