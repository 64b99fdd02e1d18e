package obligo.engine.durable.rows;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import obligo.state.Tables;

/** The kinds of row in {@link Table#PROGRESS}. A key is the kind's letter and a number. */
public enum Progress {
  /** The first epoch that is not wholly in the store, and from version 10 its first such entry. */
  COPIED('c'),

  /** How far the {@code Review} of all instances has come. */
  REVIEW('r'),

  /** The {@link Names} of lookups. */
  SLOT('s'),

  /** The {@link Names} of questions. */
  QUESTION('q'),

  /** By those numbers, with no value: the questions that no living row asks. */
  RETIRED('x'),

  /** With no value, from version 3: no living row of a long rule has a key that was shortened. */
  WHOLE_KEYS('w'),

  /** By {@link Source}: what has been {@code Heard}. */
  HEARD('h'),

  /** By node, or by the number that the {@code Keepers} give: an {@code Account}. */
  ACCOUNT('a'),
  /** The {@link Names} of the indexes whose events are filed. */
  INDEX('i'),
  /** By those numbers: a {@code FiledIndex}. */
  FILED('f'),

  /** Triggers that are {@link SharedValues}, named by their epoch and entry. */
  TRIGGER('t'),

  /** {@code LargeArguments}. */
  ARGUMENTS('g'),
  /** {@code LargeReports}. */
  REPORT('p'),
  /** Events of the {@code EventTable} that are {@link SharedValues}, by epoch and position. */
  EVENT('e'),
  /** The {@link Names} of the shares that this owner asks about. */
  SHARE('k'),

  /** From version 6: the changes of its {@code Divisions}. */
  DIVISION('d'),
  /** Those of the owners and shares that its {@code Keepers} have accounts for. */
  CLIENT('o'),
  /** Those of the questions that they have been asked, each with its share. */
  SUBJECT('u'),
  /** The {@code Intake}. */
  INTAKE('b'),
  /** The {@code StepOrder}. */
  STEPS('n'),

  /** {@code StoredLateEvents}. */
  LATE('l'),

  /** The count of the {@code Audit}. */
  OPEN('v'),

  /** From version 10, by {@link Source}: the {@link StoredGaps} that it has told. */
  HEARD_GAP('j'),

  /** From version 10, by the number of an index: the {@link StoredGaps} that it lacks. */
  UNFILED('y'),

  /** From version 10: the {@code RowSummary}. */
  SUMMARY('z'),

  /** From version 10: the horizons of the {@code WaitingMatches}. */
  HORIZON('m'),

  /** From version 10: the {@code WaitingMatches}. */
  WAITING('M'),

  /** From version 11: the {@code SpilledMatches}. */
  SPILLED('S');

  private final byte letter;

  Progress(char letter) {
    this.letter = (byte) letter;
  }

  ByteWriter beginKey() {
    var key = new ByteWriter();
    key.writeByte(letter);
    return key;
  }

  public void put(Tables tables, int number, Consumer<ByteWriter> fields) {

    var value = new ByteWriter();
    fields.accept(value);
    tables.put(Table.PROGRESS, keyOf(number), value.toByteArray());
  }

  public void delete(Tables tables, int number) {
    tables.delete(Table.PROGRESS, keyOf(number));
  }

  private byte[] keyOf(int number) {
    return beginKey(number).toByteArray();
  }

  /** For a kind that has many rows under one number. */
  public ByteWriter beginKey(int number) {
    ByteWriter key = beginKey();
    Keys.writeNumber(key, number);
    return key;
  }

  /** Gives the rest of the key, and the value, of each row of such a kind under one number. */
  public void forEachUnder(Tables tables, int number, BiConsumer<ByteReader, ByteReader> visitor) {
    byte[] prefix = keyOf(number);
    for (Row row : tables.scan(Table.PROGRESS, prefix, Keys.endOf(prefix), Integer.MAX_VALUE)) {
      var key = new ByteReader(row.key());
      key.skip(prefix.length);
      visitor.accept(key, new ByteReader(row.value()));
    }
  }

  /** Gives the value and the number of each row, in order. */
  public void forEach(Tables tables, ObjIntConsumer<ByteReader> visitor) {
    byte[] prefix = {letter};
    for (Row row : tables.scan(Table.PROGRESS, prefix, Keys.endOf(prefix), Integer.MAX_VALUE)) {
      var key = new ByteReader(row.key(), 1, row.key().length - 1);
      visitor.accept(new ByteReader(row.value()), (int) Keys.readNumber(key));
    }
  }
}
