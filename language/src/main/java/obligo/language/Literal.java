package obligo.language;

import obligo.model.Event;
import obligo.model.Field;

/** A constant, in the form in which an event keeps a value of its type. */
public sealed interface Literal {
  /** An int, a bool, a node, or a decimal at the scale of its field. */
  record Word(long value) implements Literal {}

  record Uuid(long high, long low) implements Literal {}

  record Text(String value) implements Literal {}

  /** What an event keeps in a field. */
  static Literal of(Event event, Field field) {
    int slot = field.slot();
    return switch (field.type()) {
      case INT, BOOL, NODE -> new Word(event.words()[slot]);
      case TEXT -> new Text(event.texts()[slot]);
      case UUID -> new Uuid(event.words()[slot], event.words()[slot + 1]);
    };
  }

  /** Fills in a field of a blank event. */
  default void putIn(Event blank, Field field) {
    switch (this) {
      case Word(long word) -> blank.words()[field.slot()] = word;
      case Text(String text) -> blank.texts()[field.slot()] = text;
      case Uuid(long high, long low) -> {
        blank.words()[field.slot()] = high;
        blank.words()[field.slot() + 1] = low;
      }
    }
  }
}
