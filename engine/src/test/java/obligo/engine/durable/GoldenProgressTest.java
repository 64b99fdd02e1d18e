package obligo.engine.durable;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.engine.durable.history.FiledIndex;
import obligo.engine.durable.owner.Heard;
import obligo.engine.durable.settler.Account;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting.Cursor;
import obligo.protocol.Lasting.Share;
import obligo.state.Changes;
import obligo.state.Keys;
import obligo.state.MemoryStateStore;
import obligo.state.Row;
import obligo.state.Table;
import obligo.state.Tables;
import org.junit.jupiter.api.Test;

/** The rows that depend on timing. {@code DurablePathTest} pins the others. */
class GoldenProgressTest {
  private static final Golden GOLDEN = Golden.of(Format.STATE_STORE.id());

  @Test
  void cursorsAreWrittenAndReadAsTheyWere() {
    var tables = new Tables(new MemoryStateStore().open(Runnable::run));
    var heard = new Heard(tables, 0, new int[] {0}, new InstanceId(3, 1, 2));
    var cursor = new Cursor(77, new InstanceId(900, 300, 1), Frontier.of(1000));
    heard.moveTo(cursor);
    var _ = heard.add(new Gap(0, 5, 9));
    var account = new Account(2, 70, 77, Frontier.of(990));
    var filed = new FiledIndex(tables, 0);
    filed.next = 400;
    var _ = filed.unknown.add(0, 17);
    var out = new ByteWriter();
    heard.write(out);
    byte[] ofHeard = out.toByteArray();
    account.write(out);
    filed.write(out);
    GOLDEN.pin("cursors", out.toByteArray());

    var in = new ByteReader(out.toByteArray());
    assertThat(Heard.read(tables, 0, new int[] {0}, new ByteReader(ofHeard)).cursor())
        .isEqualTo(cursor);
    in.skip(ofHeard.length);
    assertThat(Account.read(in)).isEqualTo(account);
    assertThat(FiledIndex.read(tables, in, 0).unknown.in(0, 400)).isEqualTo(Map.of(0L, 17L));
    tables.cut();
    tables.commit();
    var rows = new ByteWriter();
    for (Row row : tables.scan(Table.PROGRESS, Keys.first(), Keys.end(), 10)) {
      rows.writeBytes(row.key());
      rows.writeBytes(row.value());
    }
    GOLDEN.pin("gaps", rows.toByteArray());
  }

  @Test
  void anIndexKeepsTheGapsThatVersion9HadInItsRow() {
    var tables = new Tables(new MemoryStateStore().open(Runnable::run));
    byte[] sample = Golden.of("state-store.9").sample("cursors", () -> new byte[0]);
    int bytesOfTheIndex = 5;
    var in = new ByteReader(sample);
    in.skip(sample.length - bytesOfTheIndex);

    assertThat(FiledIndex.read(tables, in, 0).next).isEqualTo(400);
    assertThat(new FiledIndex(tables, 0).unknown.in(0, 400)).isEqualTo(Map.of(0L, 17L));
  }

  @Test
  void aShareOfEightPartsIsReadAsLevel7WroteIt() {
    var share = Share.read(new ByteReader(new byte[] {3, 0, 1, 4, 5, 1}));

    assertThat(share).isEqualTo(new Share(List.of(0, 1, 4), 5, 8, 1));
  }

  @Test
  void sharesOfEveryDivisionAreWrittenAndReadAsTheyWere() {
    List<Share> shares = new ArrayList<>();
    for (int parts = 1; parts <= Share.MOST_PARTS; parts *= 2) {
      for (int part = 0; part < parts; part++) {
        shares.add(new Share(List.of(0, 1, 4), part, parts, part % Share.COPIES));
      }
    }
    var out = new ByteWriter();
    shares.forEach(share -> share.write(out));

    GOLDEN.pin("shares", out.toByteArray());
    var in = new ByteReader(out.toByteArray());
    shares.forEach(share -> assertThat(Share.read(in)).isEqualTo(share));
  }

  @Test
  void aCommitIsWrittenAsItWas() {
    var changes = new Changes();
    for (Table table : Table.values()) {
      changes.set(table, new byte[] {-1, 2, 3, 4, 5, 6, 7, 8, 9}, new byte[] {1});
      changes.set(table, new byte[] {1, 2, 3, 4, 5, 6, 7, 8, 9}, null);
      changes.set(table, new byte[] {1, 2, 3, 4, 5, 6, 7, 8}, new byte[0]);
    }
    GOLDEN.pin("commit", changes.toBytes());
  }
}
