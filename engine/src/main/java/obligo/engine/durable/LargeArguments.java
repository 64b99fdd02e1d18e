package obligo.engine.durable;

import obligo.engine.store.Keys;
import obligo.engine.store.Row;
import obligo.engine.store.Table;
import obligo.engine.store.Tables;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;

/** Keeps the arguments of stored obligations that are {@link SharedValues}, by their digests. */
final class LargeArguments {
  private final Tables tables;
  private final KeyDigest digest;
  private final SharedValues<Values> shared;

  /** While false, a row can be deleted without being read. */
  private boolean mayHaveAny;

  private Values lastNamed = Values.NONE;
  private byte[] lastName = StoredObligation.NO_NAME;

  LargeArguments(Tables tables, KeyDigest digest) {
    this.tables = tables;
    this.digest = digest;
    shared = new SharedValues<>(tables, Progress.ARGUMENTS);
    mayHaveAny = !shared.isEmpty();
  }

  /** Keeps the arguments for a row, and returns their name. */
  byte[] add(Values arguments, Table table, byte[] key) {
    if (!arguments.equals(lastNamed)) {
      lastNamed = arguments;
      lastName = nameOf(arguments);
    }
    shared.addUser(lastName, arguments::write, table, key);
    mayHaveAny = true;
    return lastName;
  }

  Values of(StoredObligation obligation) {
    return obligation.sharesArguments()
        ? shared.get(obligation.nameOfArguments(), Values::read)
        : obligation.arguments();
  }

  /** Comes before a row is deleted, which may have gone already. */
  void remove(Table table, byte[] key) {
    byte[] value = mayHaveAny ? tables.get(table, key) : null;
    StoredObligation obligation = value == null ? null : StoredObligation.of(new Row(key, value));
    if (obligation != null && obligation.sharesArguments()) {
      shared.removeUser(obligation.nameOfArguments(), table, key);
    }
  }

  private byte[] nameOf(Values arguments) {
    digest.beginKeyOfState(); // Such a key is hashed whole.
    digest.word(arguments.words().length);
    digest.word(arguments.texts().length);
    for (long word : arguments.words()) {
      digest.word(word);
    }
    for (String text : arguments.texts()) {
      digest.text(text);
    }
    digest.finish();
    return Keys.ofDigest(digest.high(), (int) digest.low());
  }
}
