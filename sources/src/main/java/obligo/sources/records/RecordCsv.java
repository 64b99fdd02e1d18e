package obligo.sources.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CloseableIterator;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.formats.EventJson;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.sources.settings.EventMapping;
import obligo.sources.settings.Source;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/**
 * A source's records as the rows of a table, whose first row names the columns. The pointer {@code
 * /meta/at} means the column {@code meta.at}.
 */
public final class RecordCsv implements RecordReader {
  /**
   * A row that is put after the table. The parser lets the input's end close a quote, so only the
   * loss of this row shows that one was left open.
   */
  private static final String END = "\0end of the table";

  /** What databases write for a missing value. */
  private static final String NULL = "\\N";

  private static final Pattern BETWEEN_NAMES = Pattern.compile("[,;|\t\"]");
  private static final Pattern THOUSANDS = Pattern.compile("-?[1-9][0-9]{0,2}\\.[0-9]{3}");
  private static final Pattern ROUNDED = Pattern.compile("-?[0-9](\\.[0-9]+)?[eE][-+][0-9]{2}");
  private static final Pattern SCIENTIFIC =
      Pattern.compile("[0-9](\\.[0-9]{1,20})?[eE]\\+[0-9]{1,2}");

  private final RecordMaker maker;
  private final RecordMapper mapper;
  private final char separator;
  private final CloseableIterator<CsvRecord> rows;
  private final Map<String, Integer> columns = new HashMap<>();
  private final IdentityHashMap<JsonPointer, String> names = new IdentityHashMap<>();
  private List<String> header = List.of();
  private List<String> row = List.of();
  private long line = 1;
  private Iterator<SourceRecord> rest = Collections.emptyIterator();

  /** Whether a space follows each separator, as the first row shows. */
  private boolean isSpaced;

  public RecordCsv(RecordMaker maker, InputStream utf8, char separator) {
    var ended =
        new SequenceInputStream(utf8, new ByteArrayInputStream(("\r\n" + END).getBytes(UTF_8)));
    this.separator = separator;
    this.maker = maker;
    mapper = new RecordMapper(maker);
    rows =
        CsvReader.builder()
            .fieldSeparator(separator)
            .skipEmptyLines(false)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .ofCsvRecord(new InputStreamReader(ended, UTF_8.newDecoder()))
            .iterator();
  }

  @Override
  public @Nullable SourceRecord next() {
    try {
      if (header.isEmpty() && nextRow()) {
        readHeader();
      }
      if (!rest.hasNext() && nextRow()) {
        rest = readRow().iterator();
      }
      return rest.hasNext() ? rest.next() : null;
    } catch (UncheckedIOException e) {
      boolean isCoding = e.getCause() instanceof CharacterCodingException;
      throw new BadInput(
          isCoding ? "it is not UTF-8 text; save it as UTF-8" : "cannot be read: " + e.getCause(),
          e);
    } catch (CsvParseException e) {
      throw new BadInput(
          "after line "
              + line
              + ": not CSV: "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    } catch (BadInput e) {
      throw new BadInput(where() + e.getMessage(), e);
    }
  }

  /** Passes over the empty rows that spreadsheets leave. */
  private boolean nextRow() {
    while (rows.hasNext()) {
      CsvRecord next = rows.next();
      if (next.getFields().equals(List.of(END))) {
        requireWholeLastRow();
        break;
      }
      row = next.getFields();
      line = next.getStartingLineNumber();
      if (row.stream().anyMatch(this::holdsLaterRows) || readsAsSeveralRows()) {
        throw new BadInput(
            "a cell begins with a quote that its row does not close; put quotes round the cell, and double those in it");
      }
      if (!isRowBlank()) {
        return true;
      }
    }
    return false;
  }

  private boolean isRowBlank() {
    return row.stream().allMatch(String::isBlank);
  }

  /** Spreadsheets may leave out a row's last cells, but they do end the row. */
  private void requireWholeLastRow() {
    if (!isRowBlank() && row.size() < header.size()) {
      throw new BadInput(
          "the file ends after %d of this row's %d cells, so it seems to be cut off; export it again, or delete the row"
              .formatted(row.size(), header.size()));
    }
  }

  /** Databases write tab-separated cells unquoted, so a later stray quote may close the first. */
  private boolean holdsLaterRows(String cell) {
    return cell.endsWith(END) || (separator == '\t' && cell.contains("\n") && cell.contains("\t"));
  }

  /** Two stray quotes make a legal cell of the rows between them. */
  private boolean readsAsSeveralRows() {
    JsonPointer time = maker.shape().time();
    if (time == null
        || header.isEmpty()
        || row.stream().noneMatch(it -> it.contains("\n") || it.contains("\r"))) {
      return false;
    }
    String between = String.valueOf(separator);
    return String.join(between, row)
            .lines()
            .map(text -> text.split(Pattern.quote(between), -1))
            .filter(
                cells ->
                    cells.length > columnOf(nameOf(time))
                        && cells.length > columnOf(nameOf(maker.shape().type())))
            .filter(cells -> maker.isTime(cells[columnOf(nameOf(time))].strip()))
            .count()
        > 1;
  }

  private void readHeader() {
    header = row.stream().map(String::strip).toList();
    isSpaced = row.size() > 1 && row.stream().skip(1).allMatch(name -> name.startsWith(" "));
    for (int column = 0; column < header.size(); column++) {
      if (columns.put(header.get(column), column) != null && !header.get(column).isEmpty()) {
        throw new BadInput("two columns are called " + Json.quote(header.get(column)));
      }
    }
    maker.shape().partPointers().forEach(this::requireColumn);
  }

  private void requireColumn(JsonPointer pointer) {
    if (columnOf(nameOf(pointer)) < 0) {
      throw new BadInput(
          "sources.json points to the column %s, but the first row, which must name the columns, has %s"
              .formatted(Json.quote(nameOf(pointer)), Json.quote(String.join(", ", header))));
    }
  }

  private List<SourceRecord> readRow() {
    if (isAnotherHeader()) {
      throw new BadInput(
          "it names other columns than the first row, or in another order; give each export its own file");
    }
    if (row.stream().skip(header.size()).anyMatch(cell -> !cell.isBlank())) {
      var shifted =
          new BadInput(
              "it has %d cells, and the first row %d; put quotes round a cell that holds a separator"
                  .formatted(row.size(), header.size()));
      return List.of(maker.badOrThrow(shifted, where(), null, null, Long.MAX_VALUE));
    }
    String time = time();
    try {
      if (!maker.shape().isMapped()) {
        return List.of(readRecord(time));
      }
      return isTheHeaderAgain()
          ? List.of(SourceRecord.nothingAt(SourceRecord.NO_TIME))
          : mapper.map(new Cells(), Long.MAX_VALUE);
    } catch (BadInput flaw) {
      return List.of(
          maker.badOrThrow(flaw, where(), time, part(maker.shape().node()), Long.MAX_VALUE));
    }
  }

  /** The present row. A column that is missing says nothing, so it never passes for empty. */
  private final class Cells implements RecordValues {
    @Override
    public @Nullable Object at(JsonPointer pointer) {
      requireColumn(pointer);
      String cell = part(pointer);
      return cell == null || cell.isEmpty() ? null : cell;
    }

    /** An empty cell may stand for an empty text or for null, and a cell may be padded. */
    @Override
    public @Nullable Object forCondition(EventMapping.Condition condition) {
      JsonPointer pointer = condition.place().pointer();
      requireColumn(pointer);
      String cell = cell(nameOf(pointer));
      if (cell == null || condition.holdsFor(cell)) {
        return cell;
      }
      return cell.isBlank() && condition.mayBeAbsent() ? null : cell.strip();
    }

    @Override
    public @Nullable Object forField(JsonPointer pointer, Field field) {
      return EventJson.valueOfText(field, value(nameOf(pointer), field));
    }

    @Override
    public List<RecordValues> elements(JsonPointer pointer) {
      throw new BadInput(
          "\"each\" points to " + pointer + ", but a table has no lists; export it as JSON");
    }
  }

  private SourceRecord readRecord(@Nullable String time) {
    Source.Shape shape = maker.shape();
    String prefix = shape.fields().matches() ? "" : nameOf(shape.fields()) + ".";
    List<@Nullable String> id = new ArrayList<>();
    shape.idPointers().forEach(pointer -> id.add(part(pointer)));
    return maker.make(
        new RecordMaker.Parts(part(shape.type()), time, id, part(shape.node())),
        type ->
            maker
                .events()
                .ofTexts(type, name -> value(prefix + name, type.field(name).orElseThrow())),
        null,
        Long.MAX_VALUE);
  }

  private @Nullable String time() {
    String time = part(maker.shape().time());
    if (time != null && SCIENTIFIC.matcher(time).matches() && new BigDecimal(time).scale() < 0) {
      throw new BadInput(
          "the time %s has lost its last digits, as in a spreadsheet; export it with all of them"
              .formatted(time));
    }
    return time;
  }

  private @Nullable String value(String column, Field field) {
    if (columnOf(column) < 0) {
      throw new BadInput(
          "there is no column %s for the field \"%s\"; name one so, and leave it empty where an optional field is absent"
              .formatted(Json.quote(column), field.name()));
    }
    String cell = cell(column);
    if (cell != null && mayHaveThousands(field) && THOUSANDS.matcher(cell).matches()) {
      throw new BadInput(
          "the point in %s, in the column %s, may separate thousands; write thousands without one, and no more digits after a point than the field has"
              .formatted(cell, Json.quote(column)));
    }
    if (cell != null && field.type() == FieldType.INT && ROUNDED.matcher(cell).matches()) {
      throw new BadInput(
          "%s, in the column %s, may have lost digits, as in a spreadsheet; export it with no exponent"
              .formatted(cell, Json.quote(column)));
    }
    return cell;
  }

  /** Where a point separates thousands, a comma marks decimals, and so does not separate cells. */
  private boolean mayHaveThousands(Field field) {
    return field.type() == FieldType.INT && field.declared().scale() < (separator == ',' ? 1 : 3);
  }

  /** A row that has no time, and names two of the columns by whatever separators, is a header. */
  private boolean isAnotherHeader() {
    return maker.shape().time() != null
        && !maker.isTime(Objects.requireNonNullElse(part(maker.shape().time()), ""))
        && row.stream()
                .flatMap(BETWEEN_NAMES::splitAsStream)
                .map(String::strip)
                .filter(name -> !name.isEmpty() && header.stream().anyMatch(name::equalsIgnoreCase))
                .distinct()
                .count()
            > 1
        && !isTheHeaderAgain();
  }

  private boolean isTheHeaderAgain() {
    return row.stream().map(String::strip).toList().equals(header);
  }

  private @Nullable String part(@Nullable JsonPointer pointer) {
    String cell = pointer == null ? null : cell(nameOf(pointer));
    return cell == null ? null : cell.strip();
  }

  private @Nullable String cell(String name) {
    int column = columnOf(name);
    if (column < 0) {
      return null;
    }
    String cell = column < row.size() ? row.get(column) : "";
    if (isSpaced && cell.startsWith(" \"")) {
      throw new BadInput(
          "a space comes before a quoted cell; take out the spaces after the separators");
    }
    String text = isSpaced && cell.startsWith(" ") ? cell.substring(1) : cell;
    return text.equals(NULL) ? null : text;
  }

  /** The column of that name, or else of that name in another case, or else -1. */
  private int columnOf(String name) {
    return columns.computeIfAbsent(
        name,
        _ ->
            IntStream.range(0, header.size())
                .filter(it -> header.get(it).equalsIgnoreCase(name))
                .findFirst()
                .orElse(-1));
  }

  private String nameOf(JsonPointer pointer) {
    return names.computeIfAbsent(
        pointer,
        _ ->
            Stream.iterate(pointer, rest -> !rest.matches(), JsonPointer::tail)
                .map(JsonPointer::getMatchingProperty)
                .collect(Collectors.joining(".")));
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public void close() {
    try {
      rows.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
