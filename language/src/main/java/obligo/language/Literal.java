package obligo.language;

import obligo.model.Event;
import obligo.model.Field;

/** A constant, in the form in which an event keeps a value of its type. */
public sealed interface Literal {
  /** An int, a bool or a node. */
  record Word(long value) implements Literal {}

  record Uuid(long high, long low) implements Literal {}

  record Text(String value) implements Literal {}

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
