package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.engine.store.Keys;
import obligo.engine.store.Row;
import obligo.engine.store.Table;
import obligo.engine.store.Tables;
import obligo.model.Event;
import obligo.planner.Index;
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

  private final Tables tables;
  private final StoredQuestions questions;
  private final KeyDigest digest;
  private final Int2ObjectMap<Account> accounts = new Int2ObjectOpenHashMap<>();
  private byte[] sweepFrom = Keys.first();
  private long owedToTheSweep;

  ObligationTable(Tables tables, StoredQuestions questions, KeyDigest digest) {
    this.tables = tables;
    this.questions = questions;
    this.digest = digest;
    Progress.ACCOUNT.forEach(tables, (in, owner) -> accounts.put(owner, Account.read(in)));
  }

  Account account(int owner) {
    return accounts.getOrDefault(owner, Account.NONE);
  }

  void setAccount(int owner, Account account) {
    accounts.put(owner, account);
    Progress.ACCOUNT.put(tables, owner, account::write);
  }

  /** The key of each row of a batch. */
  byte[][] keys(int owner, Obligations batch, List<Tag> tags) {
    int[] numbers = numbersOf(batch);
    byte[][] keys = new byte[batch.size()][];
    for (int row = 0; row < keys.length; row++) {
      Index index = questions.query(numbers[batch.question(row)]).index();
      byte[] prefix = StoredObligation.prefix(index, batch.keyHigh(row), batch.keyLow(row));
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
      var obligation =
          new StoredObligation(
              owner,
              tags.get(row),
              account.generation(),
              numbers[batch.question(row)],
              batch.from(row),
              batch.to(row),
              batch.arguments(row));
      tables.put(Table.OBLIGATIONS, keys[row], obligation.value());
    }
    owedToTheSweep += (long) SWEPT_FOR_A_ROW * keys.length;
    return keys;
  }

  void delete(byte[] key) {
    tables.delete(Table.OBLIGATIONS, key);
  }

  /**
   * Visits the living rows that have the key of any of these events, and returns how many it read.
   */
  int join(List<Event> events, Visitor visitor) {
    NavigableMap<byte[], IntList> candidates = new TreeMap<>(Keys.ORDER);
    for (int position = 0; position < events.size(); position++) {
      Event event = events.get(position);
      for (Index index : questions.indexesOf(event.type())) {
        if (index.key(event, digest)) {
          digest.finish();
          if (tables.mayHave(Table.OBLIGATIONS, StoredObligation.digest(index, digest.high()))) {
            byte[] prefix = StoredObligation.prefix(index, digest.high(), digest.low());
            candidates.computeIfAbsent(prefix, _ -> new IntArrayList(1)).add(position);
          }
        }
      }
    }
    int read = 0;
    for (var candidate : candidates.entrySet()) {
      byte[] prefix = candidate.getKey();
      List<Row> rows =
          tables.scan(Table.OBLIGATIONS, prefix, Keys.endOf(prefix), Integer.MAX_VALUE);
      for (Row row : rows) {
        StoredObligation obligation = StoredObligation.of(row);
        if (!isDead(obligation)) {
          visitor.accept(row.key(), obligation, candidate.getValue());
        }
      }
      read += Math.max(1, rows.size());
    }
    owedToTheSweep++; // So the last rows go too, when no more are added.
    return read;
  }

  /** Deletes some rows whose windows have passed, if that is due. Returns how many it read. */
  int sweep() {
    if (owedToTheSweep < ROWS_A_SWEEP) {
      return 0;
    }
    owedToTheSweep -= ROWS_A_SWEEP;
    List<Row> rows = tables.scanSaved(Table.OBLIGATIONS, sweepFrom, Keys.end(), ROWS_A_SWEEP);
    rows.stream()
        .filter(row -> isDead(StoredObligation.of(row)))
        .filter(row -> !tables.isChanged(Table.OBLIGATIONS, row.key()))
        .forEach(row -> delete(row.key()));
    sweepFrom = rows.size() < ROWS_A_SWEEP ? Keys.first() : Keys.after(rows.getLast().key());
    return rows.size();
  }

  private int[] numbersOf(Obligations batch) {
    return batch.questions().stream().mapToInt(questions::numberOf).toArray();
  }

  private boolean isDead(StoredObligation obligation) {
    Account account = account(obligation.owner());
    return obligation.generation() != account.generation() || obligation.to() <= account.saved();
  }
}
