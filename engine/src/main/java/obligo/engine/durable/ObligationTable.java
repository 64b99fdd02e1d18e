package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.engine.store.Keys;
import obligo.engine.store.Row;
import obligo.engine.store.Table;
import obligo.engine.store.Tables;
import obligo.model.Event;
import obligo.planner.Index;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.protocol.Lasting.Tag;
import obligo.protocol.Obligations;

/** The lasting obligations of all owners at one node, and each owner's {@link Account}. */
final class ObligationTable {
  /** The sweep reads so many rows for each that is added, so that at most half are dead. */
  private static final int SWEPT_FOR_A_ROW = 2;

  private static final int ROWS_A_SWEEP = 512;

  /** Takes a row, with the positions of the events that have its key. */
  interface Visitor {
    void accept(byte[] key, StoredObligation obligation, IntList positions);
  }

  /** Takes a row, with the digest of the key that it asks about. */
  interface KeyVisitor {
    void accept(byte[] key, StoredObligation obligation, long keyHigh, int keyLow);
  }

  private final Tables tables;
  private final StoredQuestions questions;
  private final KeyDigest digest;
  private final LargeArguments largeArguments;
  private final Int2ObjectMap<Account> accounts = new Int2ObjectOpenHashMap<>();
  private Table swept = Table.OBLIGATIONS;
  private byte[] sweepFrom = Keys.first();
  private long owedToTheSweep;
  private int tablesToSweep;

  ObligationTable(Tables tables, StoredQuestions questions, KeyDigest digest) {
    this.tables = tables;
    this.questions = questions;
    this.digest = digest;
    largeArguments = new LargeArguments(tables, digest);
    Progress.ACCOUNT.forEach(tables, (in, owner) -> accounts.put(owner, Account.read(in)));
  }

  Account account(int owner) {
    return accounts.getOrDefault(owner, Account.NONE);
  }

  List<Integer> owners() {
    return accounts.keySet().intStream().sorted().boxed().toList();
  }

  void setAccount(int owner, Account account) {
    accounts.put(owner, account);
    Progress.ACCOUNT.put(tables, owner, account::write);
  }

  /** The index or the state that a query reads. */
  static QueryName subjectOf(Query query) {
    return query instanceof Query.Events events ? events.index().name() : query.name();
  }

  /** The key of each row of a batch. */
  private byte[][] keys(int owner, Obligations batch, List<Tag> tags) {
    int[] numbers = numbersOf(batch);
    byte[][] keys = new byte[batch.size()][];
    for (int row = 0; row < keys.length; row++) {
      QueryName asked = subjectOf(questions.query(numbers[batch.question(row)]));
      byte[] prefix = StoredObligation.prefix(asked, batch.keyHigh(row), batch.keyLow(row));
      keys[row] = StoredObligation.key(prefix, owner, tags.get(row));
    }
    return keys;
  }

  /** Stores a batch under its owner's next mark, and returns the keys of its rows. */
  byte[][] add(int owner, Obligations batch, List<Tag> tags) {
    Account account = account(owner).withBatch();
    setAccount(owner, account);
    int[] numbers = numbersOf(batch);
    byte[][] keys = keys(owner, batch, tags);
    for (int row = 0; row < keys.length; row++) {
      Table table = tableOf(numbers[batch.question(row)]);
      Values arguments = batch.arguments(row);
      boolean areLarge = SharedValues.areLarge(arguments.texts());
      var obligation =
          new StoredObligation(
              owner,
              tags.get(row),
              account.generation(),
              numbers[batch.question(row)],
              batch.from(row),
              batch.to(row),
              areLarge ? Values.NONE : arguments,
              areLarge
                  ? largeArguments.add(arguments, table, keys[row])
                  : StoredObligation.NO_NAME);
      tables.put(table, keys[row], obligation.value());
    }
    owedToTheSweep += (long) SWEPT_FOR_A_ROW * keys.length;
    return keys;
  }

  void release(int owner, Obligations batch, List<Tag> tags) {
    int[] numbers = numbersOf(batch);
    byte[][] keys = keys(owner, batch, tags);
    for (int row = 0; row < keys.length; row++) {
      delete(tableOf(numbers[batch.question(row)]), keys[row]);
    }
  }

  /** For a row about events. */
  void delete(byte[] key) {
    delete(Table.OBLIGATIONS, key);
  }

  private void delete(Table table, byte[] key) {
    largeArguments.remove(table, key);
    tables.delete(table, key);
  }

  Values argumentsOf(StoredObligation obligation) {
    return largeArguments.of(obligation);
  }

  /** Begins a visit of the rows that have the key of any of these events. */
  Visits join(List<Event> events, Visitor visitor) {
    NavigableMap<byte[], IntList> candidates = new TreeMap<>(Keys.ORDER);
    for (int position = 0; position < events.size(); position++) {
      Event event = events.get(position);
      for (Index index : questions.indexesOf(event.type())) {
        if (index.key(event, digest)) {
          digest.finish();
          if (tables.mayHave(
              Table.OBLIGATIONS, StoredObligation.digest(index.name(), digest.high()))) {
            byte[] prefix = StoredObligation.prefix(index.name(), digest.high(), digest.low());
            candidates.computeIfAbsent(prefix, _ -> new IntArrayList(1)).add(position);
          }
        }
      }
    }
    var visits = new Visits();
    candidates.forEach(
        (prefix, positions) ->
            visits.add(
                rangeOf(Table.OBLIGATIONS, prefix),
                prefix,
                positions.size(),
                row -> {
                  StoredObligation obligation = StoredObligation.of(row);
                  if (!isDead(obligation)) {
                    visitor.accept(row.key(), obligation, positions);
                  }
                }));
    return visits;
  }

  private Visits.Range rangeOf(Table table, byte[] prefix) {
    return (from, limit) -> tables.scan(table, from, Keys.endOf(prefix), limit);
  }

  /** False only if no row is about this key of a query's subject. */
  boolean mayHave(Query query, long keyHigh) {
    return tables.mayHave(tableOf(query), StoredObligation.digest(subjectOf(query), keyHigh));
  }

  /**
   * Adds a visit of the living rows about one key of a query's subject, which has so many events.
   */
  void visit(Query query, long keyHigh, int keyLow, int events, Visits visits, KeyVisitor visitor) {
    Table table = tableOf(query);
    QueryName subject = subjectOf(query);
    if (mayHave(query, keyHigh)) {
      byte[] prefix = StoredObligation.prefix(subject, keyHigh, keyLow);
      visits.add(rangeOf(table, prefix), prefix, events, row -> visit(subject, row, visitor));
    }
  }

  /** The same for all keys of a state. A feed includes only rows that have been saved. */
  void visitAll(Query.States state, Visits visits, KeyVisitor visitor) {
    visits.add(
        (from, limit) -> tables.scanSaved(Table.STATE_OBLIGATIONS, from, Keys.end(), limit),
        Keys.first(),
        1,
        row -> {
          byte[] value =
              tables.isChanged(Table.STATE_OBLIGATIONS, row.key())
                  ? tables.get(Table.STATE_OBLIGATIONS, row.key())
                  : row.value();
          if (value != null) {
            visit(state.name(), new Row(row.key(), value), visitor);
          }
        });
  }

  private void visit(QueryName subject, Row row, KeyVisitor visitor) {
    StoredObligation obligation = StoredObligation.of(row);
    if (!isDead(obligation) && subjectOf(questions.query(obligation.question())).equals(subject)) {
      // A digest is mixed with a name in a way that undoes itself.
      var stored = ByteBuffer.wrap(row.key());
      var key =
          ByteBuffer.wrap(StoredObligation.prefix(subject, stored.getLong(), stored.getInt()));
      visitor.accept(row.key(), obligation, key.getLong(), key.getInt());
    }
  }

  /** Each epoch earns the sweep a row, so the last rows go too, when no more are added. */
  void noteEpoch() {
    owedToTheSweep++;
  }

  /** Has the sweep go through both tables, whatever it is owed. */
  void sweepAll() {
    tablesToSweep = 3;
  }

  /** Deletes some rows whose windows have passed, if that is due. Returns how many it read. */
  int sweep() {
    if (owedToTheSweep < ROWS_A_SWEEP && tablesToSweep == 0) {
      return 0;
    }
    owedToTheSweep = Math.max(0, owedToTheSweep - ROWS_A_SWEEP);
    List<Row> rows = tables.scanSaved(swept, sweepFrom, Keys.end(), ROWS_A_SWEEP);
    for (Row row : rows) {
      if (isDead(StoredObligation.of(row)) && !tables.isChanged(swept, row.key())) {
        delete(swept, row.key());
      }
    }
    if (rows.size() == ROWS_A_SWEEP) {
      sweepFrom = Keys.after(rows.getLast().key());
    } else {
      sweepFrom = Keys.first();
      tablesToSweep = Math.max(0, tablesToSweep - 1);
      swept =
          swept == Table.OBLIGATIONS && !questions.states().isEmpty()
              ? Table.STATE_OBLIGATIONS
              : Table.OBLIGATIONS;
    }
    return rows.size();
  }

  private Table tableOf(int question) {
    return tableOf(questions.query(question));
  }

  private static Table tableOf(Query query) {
    return query instanceof Query.States ? Table.STATE_OBLIGATIONS : Table.OBLIGATIONS;
  }

  private int[] numbersOf(Obligations batch) {
    return batch.questions().stream().mapToInt(questions::numberOf).toArray();
  }

  private boolean isDead(StoredObligation obligation) {
    Account account = account(obligation.owner());
    return obligation.generation() != account.generation()
        || obligation.to() <= account.saved().least();
  }
}
