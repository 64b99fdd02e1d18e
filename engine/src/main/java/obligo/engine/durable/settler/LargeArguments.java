package obligo.engine.durable.settler;

import obligo.engine.durable.rows.NamedValues;
import obligo.engine.durable.rows.Progress;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.state.Row;
import obligo.state.Table;
import obligo.state.Tables;

/** Keeps the arguments of stored obligations that are {@code SharedValues}, by their digests. */
final class LargeArguments {
  private final Tables tables;
  private final NamedValues shared;

  /** While false, a row can be deleted without being read. */
  private boolean mayHaveAny;

  LargeArguments(Tables tables, KeyDigest digest) {
    this.tables = tables;
    shared = new NamedValues(tables, Progress.ARGUMENTS, digest);
    mayHaveAny = !shared.isEmpty();
  }

  /** Keeps the arguments for a row, and returns their name. */
  byte[] add(Values arguments, Table table, byte[] key) {
    mayHaveAny = true;
    return shared.addUser(arguments, table, key);
  }

  Values of(StoredObligation obligation) {
    return obligation.sharesArguments()
        ? shared.get(obligation.nameOfArguments())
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
}
