package obligo.engine.durable.settler;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import obligo.engine.durable.rows.Durability;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.SharedValues;
import obligo.model.Event;
import obligo.planner.Index;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.protocol.Lasting.Tag;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import obligo.state.Tables;

/** The lasting obligations of all owners at one node, and each owner's {@link Account}. */
public final class ObligationTable {
  /** The sweep reads so many rows for each that is added, so that at most half are dead. */
  private static final int SWEPT_FOR_A_ROW = 2;

  private static final int ROWS_A_SWEEP = 512;

  private static final Comparator<Candidate> IN_THE_TABLES_ORDER =
      Comparator.comparingLong(
              (Candidate key) -> StoredObligation.digest(key.index(), key.high()) + Long.MIN_VALUE)
          .thenComparingInt(Candidate::low)
          .thenComparingLong(Candidate::high);

  /**
   * Takes a row, with the positions of the events of one key, and its witness if that is needed.
   */
  public interface Visitor {
    void accept(byte[] key, StoredObligation obligation, long witness, IntList positions);
  }

  /** Takes a row that a key of events matches, with its witness if the row has only a prefix. */
  public interface MatchVisitor {
    void accept(byte[] key, StoredObligation obligation, long witness);
  }

  /** A key of an index that some row may match. */
  private record Candidate(QueryName index, long high, int low) {}

  /** Takes a row, with the digest of the key that it asks about. */
  public interface KeyVisitor {
    void accept(byte[] key, StoredObligation obligation, long keyHigh, int keyLow);
  }

  /** Reads the saved rows of both tables, over as many steps as that takes. */
  public final class KeyScan {
    private final IntPredicate hasAccount;
    private Table table = Table.OBLIGATIONS;
    private byte[] from = Keys.first();

    private KeyScan(IntPredicate hasAccount) {
      this.hasAccount = hasAccount;
    }

    /**
     * Gives the first 64 bits of the keys of some living rows, or their prefixes. Returns how many
     * rows it has read, which is below the limit only at the end.
     */
    public int advance(int limit, LongConsumer taker) {
      List<Row> rows = tables.scanSaved(table, from, Keys.end(), limit);
      for (Row row : rows) {
        StoredObligation obligation = StoredObligation.of(row);
        if (!isDead(obligation) && hasAccount.test(obligation.owner())) {
          // A digest is mixed with a name in a way that undoes itself.
          QueryName subject = subjectOf(questions.query(obligation.question()));
          taker.accept(StoredObligation.digest(subject, ByteBuffer.wrap(row.key()).getLong()));
        }
      }
      if (rows.size() < limit && table == Table.OBLIGATIONS) {
        table = Table.STATE_OBLIGATIONS;
        from = Keys.first();
        return rows.size() + advance(limit - rows.size(), taker);
      }
      from = rows.isEmpty() ? from : Keys.after(rows.getLast().key());
      return rows.size();
    }
  }

  private final Tables tables;
  private final Durability durability;
  private final StoredQuestions questions;
  private final KeyDigest digest;
  private final LargeArguments largeArguments;
  private final Int2ObjectMap<Account> accounts = new Int2ObjectOpenHashMap<>();
  private Table swept = Table.OBLIGATIONS;
  private byte[] sweepFrom = Keys.first();
  private long owedToTheSweep;
  private int tablesToSweep;

  public ObligationTable(DurableContext context, StoredQuestions questions) {
    tables = context.tables();
    durability = context.durability();
    this.questions = questions;
    digest = context.newDigest();
    largeArguments = new LargeArguments(tables, digest);
    Progress.ACCOUNT.forEach(tables, (in, owner) -> accounts.put(owner, Account.read(in)));
  }

  public Account account(int owner) {
    return accounts.getOrDefault(owner, Account.NONE);
  }

  public List<Integer> owners() {
    return accounts.keySet().intStream().sorted().boxed().toList();
  }

  public void setAccount(int owner, Account account) {
    accounts.put(owner, account);
    Progress.ACCOUNT.put(tables, owner, account::write);
  }

  /** The index or the state that a query reads. */
  public static QueryName subjectOf(Query query) {
    return query instanceof Query.Events events ? events.index().name() : query.name();
  }

  /** The key of each row of a batch. Some are stored under their prefixes. */
  private byte[][] keys(int owner, Obligations batch, List<Tag> tags, IntPredicate isPrefix) {
    int[] numbers = numbersOf(batch);
    byte[][] keys = new byte[batch.size()][];
    for (int row = 0; row < keys.length; row++) {
      QueryName asked = subjectOf(questions.query(numbers[batch.question(row)]));
      byte[] prefix =
          isPrefix.test(row)
              ? StoredObligation.prefix(asked, durability.prefixOf(batch.keyHigh(row)), 0)
              : StoredObligation.prefix(asked, batch.keyHigh(row), batch.keyLow(row));
      keys[row] = StoredObligation.key(prefix, owner, tags.get(row));
    }
    return keys;
  }

  /** Stores a batch under its owner's next mark, and returns the keys of its rows. */
  public byte[][] add(int owner, Obligations batch, List<Tag> tags) {
    Account account = account(owner).withBatch();
    setAccount(owner, account);
    int[] numbers = numbersOf(batch);
    byte[][] keys = keys(owner, batch, tags, row -> batch.prefixBits(row) > 0);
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

  public void release(int owner, Obligations batch, List<Tag> tags) {
    int[] numbers = numbersOf(batch);
    byte[][] keys = keys(owner, batch, tags, _ -> false);
    byte[][] ofPrefixes = keys(owner, batch, tags, _ -> true);
    for (int row = 0; row < keys.length; row++) {
      Query query = questions.query(numbers[batch.question(row)]);
      delete(tableOf(query), keys[row]);
      if (query instanceof Query.Events
          && mayHave(subjectOf(query), durability.prefixOf(batch.keyHigh(row)))) {
        delete(ofPrefixes[row]);
      }
    }
  }

  /** For a row about events. */
  public void delete(byte[] key) {
    delete(Table.OBLIGATIONS, key);
  }

  private void delete(Table table, byte[] key) {
    largeArguments.remove(table, key);
    tables.delete(table, key);
  }

  public Values argumentsOf(StoredObligation obligation) {
    return largeArguments.of(obligation);
  }

  /** Begins a visit of the rows that have the key of any of these events. */
  public Visits join(List<Event> events, Visitor visitor) {
    NavigableMap<Candidate, IntList> candidates = new TreeMap<>(IN_THE_TABLES_ORDER);
    for (int position = 0; position < events.size(); position++) {
      Event event = events.get(position);
      for (Index index : questions.indexesOf(event.type())) {
        if (index.key(event, digest)) {
          digest.finish();
          if (mayMatch(index.name(), digest.high())) {
            var key = new Candidate(index.name(), digest.high(), (int) digest.low());
            candidates.computeIfAbsent(key, _ -> new IntArrayList(1)).add(position);
          }
        }
      }
    }
    var visits = new Visits(tables);
    candidates.forEach(
        (fed, positions) ->
            visitMatches(
                fed.index(),
                fed.high(),
                fed.low(),
                positions.size(),
                visits,
                (key, row, witness) -> visitor.accept(key, row, witness, positions)));
    return visits;
  }

  /** False only if no row has this key of an index, or its prefix. */
  public boolean mayMatch(QueryName index, long keyHigh) {
    return mayHave(index, keyHigh) || mayHave(index, durability.prefixOf(keyHigh));
  }

  private boolean mayHave(QueryName index, long keyHigh) {
    return tables.mayHave(Table.OBLIGATIONS, StoredObligation.digest(index, keyHigh));
  }

  /**
   * Adds a visit of the living rows that have a key of so many events, or its prefix. An obligation
   * that two sessions have asked may be stored in both ways, and is visited once.
   */
  public void visitMatches(
      QueryName index, long keyHigh, int keyLow, int events, Visits visits, MatchVisitor visitor) {
    byte[] whole = StoredObligation.prefix(index, keyHigh, keyLow);
    byte[] cut = StoredObligation.prefix(index, durability.prefixOf(keyHigh), 0);
    boolean hasWhole = mayHave(index, keyHigh) && !Arrays.equals(whole, cut);
    if (hasWhole) {
      visitLiving(
          index, whole, events, visits, (key, row) -> visitor.accept(key, row, Matches.NO_WITNESS));
    }
    if (mayHave(index, durability.prefixOf(keyHigh))) {
      visitLiving(
          index,
          cut,
          events,
          visits,
          (key, row) -> {
            if (!hasWhole || !isAlive(StoredObligation.key(whole, row.owner(), row.tag()))) {
              visitor.accept(key, row, Matches.witnessOf(keyHigh, keyLow));
            }
          });
    }
  }

  private void visitLiving(
      QueryName index,
      byte[] prefix,
      int events,
      Visits visits,
      BiConsumer<byte[], StoredObligation> visitor) {
    visits.add(
        rangeOf(Table.OBLIGATIONS, prefix),
        prefix,
        events,
        row -> {
          StoredObligation obligation = StoredObligation.of(row);
          if (isAbout(index, obligation)) {
            visitor.accept(row.key(), obligation);
          }
        });
  }

  private boolean isAlive(byte[] key) {
    byte[] value = tables.get(Table.OBLIGATIONS, key);
    return value != null && !isDead(StoredObligation.of(new Row(key, value)));
  }

  private boolean isAbout(QueryName subject, StoredObligation obligation) {
    return !isDead(obligation) && subjectOf(questions.query(obligation.question())).equals(subject);
  }

  private Visits.Range rangeOf(Table table, byte[] prefix) {
    return (from, limit) -> tables.scan(table, from, Keys.endOf(prefix), limit);
  }

  /** Adds a visit of the living rows about one key of a state. */
  public void visit(
      Query.States state, long keyHigh, int keyLow, Visits visits, KeyVisitor visitor) {
    QueryName subject = state.name();
    if (tables.mayHave(Table.STATE_OBLIGATIONS, StoredObligation.digest(subject, keyHigh))) {
      byte[] prefix = StoredObligation.prefix(subject, keyHigh, keyLow);
      visits.add(
          rangeOf(Table.STATE_OBLIGATIONS, prefix), prefix, 1, row -> visit(subject, row, visitor));
    }
  }

  /** The same for all keys of a state. A feed includes only rows that have been saved. */
  public void visitAll(Query.States state, Visits visits, KeyVisitor visitor) {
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
    if (isAbout(subject, obligation)) {
      // A digest is mixed with a name in a way that undoes itself.
      var stored = ByteBuffer.wrap(row.key());
      var key =
          ByteBuffer.wrap(StoredObligation.prefix(subject, stored.getLong(), stored.getInt()));
      visitor.accept(row.key(), obligation, key.getLong(), key.getInt());
    }
  }

  public KeyScan scanKeys(IntPredicate hasAccount) {
    return new KeyScan(hasAccount);
  }

  /** Each epoch earns the sweep a row, so the last rows go too, when no more are added. */
  public void noteEpoch() {
    owedToTheSweep++;
  }

  /** Has the sweep go through both tables, whatever it is owed. */
  public void sweepAll() {
    tablesToSweep = 3;
  }

  /** Deletes some rows whose windows have passed, if that is due. Returns how many it read. */
  public int sweep() {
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
