package obligo.planner;

import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;

/** Takes values one after another, in the form in which events keep them. */
public interface ValueSink {
  void word(long word);

  void text(String text);

  /** Comes before the values of a state's key, which is not digested as an event's would be. */
  default void beginKeyOfState() {}

  default void field(Event event, Field field) {
    switch (field.type()) {
      case INT, BOOL, NODE -> word(event.words()[field.slot()]);
      case TEXT -> text(event.texts()[field.slot()]);
      case UUID -> {
        word(event.words()[field.slot()]);
        word(event.words()[field.slot() + 1]);
      }
    }
  }

  default void literal(Literal literal) {
    switch (literal) {
      case Literal.Word(long value) -> word(value);
      case Literal.Text(String value) -> text(value);
      case Literal.Uuid(long high, long low) -> {
        word(high);
        word(low);
      }
    }
  }
}
