package obligo.storage.journal;

import java.io.IOException;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DelayedEvents;
import obligo.state.Changes;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import obligo.storage.raft.Replica;
import obligo.storage.state.CommitId;
import obligo.storage.state.StoreFolder;

/**
 * The only replica that is left of a journal, as it answers a {@link SurvivorReader}. It cannot
 * tell what is committed, but its successors begin empty, so its whole log will be. It therefore
 * answers from a machine of its own, which has taken all of that log.
 *
 * <pre>
 * SUMMARY                 first frontier [checkpoint] may-be-ahead late stored-commit latest-commit
 * EPOCHS epoch            batch*                whole epochs, as this version stores them
 * ROWS commit table key   changes next-key      the key is empty after the table's last row
 * COMMIT commit           commit changes        the one that follows it
 * </pre>
 */
final class SurvivingCopy {
  enum Question {
    SUMMARY,
    EPOCHS,
    ROWS,
    COMMIT
  }

  /** An answer ends with the epoch or the row that gives it so many bytes. */
  private static final int PAGE_BYTES = 1 << 20;

  private static final int ROWS_A_SCAN = 256;

  private final Replica replica;
  private final JournalMachine whole;
  private final StoreFolder rows;

  SurvivingCopy(Replica replica, JournalMachine whole, StoreFolder rows) {
    this.replica = replica;
    this.whole = whole;
    this.rows = rows;
  }

  byte[] answer(ByteReader in) throws IOException {
    var out = new ByteWriter();
    switch (Question.values()[in.readBelow(Question.values().length)]) {
      case SUMMARY -> writeSummary(out);
      case EPOCHS -> writeEpochs(in.readVarint(), out);
      case ROWS -> writeRows(CommitId.read(in), Table.valueOf(in.readText()), in.readBytes(), out);
      case COMMIT -> whole.commits().writeCommitAfter(CommitId.read(in), out);
    }
    return out.toByteArray();
  }

  private void writeSummary(ByteWriter out) {
    out.writeVarint(whole.first());
    whole.frontier().write(out);
    out.writeBool(whole.checkpoint().isPresent());
    whole.checkpoint().ifPresent(out::writeBytes);
    out.writeBool(whole.isCheckpointFromSnapshot());
    DelayedEvents.write(whole.delayed().savedAfter(-1), out);
    rows.last().write(out);
    whole.commits().latest().write(out);
  }

  private void writeEpochs(long from, ByteWriter out) throws IOException {
    if (from < whole.first()) {
      return;
    }
    replica.readLogFrom(
        whole.entryBefore(from),
        command -> {
          byte[] bytes = command.bytes();
          var reach = JournalCommand.reachOf(bytes).filter(it -> it.through() >= from);
          if (reach.isEmpty()) {
            return true;
          }
          JournalCommand.copyBatches(bytes, whole.codec(), out);
          return out.size() < PAGE_BYTES || reach.get().after().next().offset() > 0;
        });
  }

  private void writeRows(CommitId asOf, Table table, byte[] from, ByteWriter out)
      throws IOException {
    var page = new Changes();
    byte[] next = from;
    do {
      List<Row> some = rows.scan(table, next, Keys.end(), ROWS_A_SCAN);
      some.forEach(row -> page.set(table, row.key(), row.value()));
      next = some.size() < ROWS_A_SCAN ? Keys.first() : Keys.after(some.getLast().key());
    } while (next.length > 0 && page.bytes() < PAGE_BYTES);
    if (!rows.last().equals(asOf)) {
      throw new IOException("its state store has changed while it was read");
    }
    out.writeBytes(page.toBytes());
    out.writeBytes(next);
  }
}
