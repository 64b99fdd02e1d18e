package obligo.language;

/** A constant, in the form in which an event keeps a value of its type. */
public sealed interface Literal {
  /** An int, a bool or a node. */
  record Word(long value) implements Literal {}

  record Uuid(long high, long low) implements Literal {}

  record Text(String value) implements Literal {}
}
