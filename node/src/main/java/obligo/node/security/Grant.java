package obligo.node.security;

import obligo.model.BadInput;

/**
 * What the bearer of a token may do. It is written {@code operator}, {@code reader} or {@code
 * ledger:NODE}.
 */
public sealed interface Grant {
  /** May do everything. */
  record Operator() implements Grant {}

  /** May read verdicts, positions, status and metrics. */
  record Reader() implements Grant {}

  /** May send one node's batches, and read that node's position and the schema. */
  record Ledger(String node) implements Grant {}

  static Grant parse(String text) {
    if (text.matches("ledger:\\S+")) {
      return new Ledger(text.substring("ledger:".length()));
    }
    return switch (text) {
      case "operator" -> new Operator();
      case "reader" -> new Reader();
      default -> throw new BadInput("a role is operator, reader or ledger:NODE");
    };
  }

  default String text() {
    return switch (this) {
      case Operator _ -> "operator";
      case Reader _ -> "reader";
      case Ledger(String node) -> "ledger:" + node;
    };
  }

  default boolean mayRead() {
    return !(this instanceof Ledger);
  }

  default boolean mayWriteAs(String node) {
    return this instanceof Operator || equals(new Ledger(node));
  }
}
