package obligo.cli.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.cli.author.BacktestCommand;
import obligo.formats.Json;
import obligo.language.WorkloadFolder;
import obligo.model.EpochOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What exported tables decide. In them, {@code @} stands for a time up to its seconds. */
class ExportedFilesTest {
  private static final String PAID = "eventually[0,10] paid(n == s.n) at bank";
  private static final String PREPAID = "once[0,10] paid(n == s.n) at bank";

  @TempDir Path folder;
  private String rules = "rule r on s: sale at till expect " + PAID;
  private String settings = "'writers': 'any'";

  @ParameterizedTest
  @ValueSource(strings = {"n,type,ts", "'n','type','ts'"})
  void joinedExportsMayEachBeginWithAByteOrderMark(String header) throws IOException {
    table("till", "type,n,ts", "sale,1,@00Z", "sale,2,@00Z");
    table("bank", "\ufeff" + header, "1,paid,@00Z", "\ufeff" + header, "2,paid,@00Z");
    assertThat(verdicts()).containsExactly("met", "met");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ts", "'ts'"})
  void aByteOrderMarkHidesNoOtherColumns(String first) throws IOException {
    table("bank", "\ufeff" + first + ",type,n,m", "\ufeff" + first + ",type,m,n");
    assertThatThrownBy(this::verdicts).hasMessageContaining("line 2: it names other columns");
  }

  @Test
  void rowsBetweenAStrayQuoteAndAnInchMarkAreNotDropped() throws IOException {
    table("bank", "type,n,ts,note", "paid,1,@00Z,'big", "paid,2,@01Z,tv 32'");
    assertThatThrownBy(this::verdicts).hasMessageContaining("line 2: a cell begins with a quote");
    table("bank", "note,type,n,ts", "'big,paid,1,@00Z", "tv 32',paid,2,@01Z");
    assertThatThrownBy(this::verdicts).hasMessageContaining("line 2: a cell begins with a quote");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ts,level,type,n", "seq,ts,type,n", "TS,TYPE,M,N", "time,type,m,n"})
  void aLaterHeaderIsKnownWhereverItHasTheTypeAndTime(String header) throws IOException {
    table("bank", "ts,type,n,m", "@00Z,paid,1,2", header);
    assertThatThrownBy(this::verdicts).hasMessageContaining("line 3: it names other columns");
  }

  @Test
  void soIsOneWithOtherSeparators() throws IOException {
    table("bank", "type,n,ts", "paid,1,@00Z", "type;n;ts", "paid;2;@01Z");
    assertThatThrownBy(this::verdicts).hasMessageContaining("line 3: it names other columns");
  }

  @Test
  void anEmptyFileBesideOthersIsNamed() throws IOException {
    table("bank/a", "type,n,ts", "paid,1,@00Z");
    write("trace/bank/b.csv", "");
    assertThatThrownBy(this::verdicts).hasMessageContaining("b.csv has no record with a time");
  }

  @Test
  void strayQuotesAreNoticedInRowsThatLeaveOutTheirLastCell() throws IOException {
    table("bank", "type,n,ts,note,extra", "paid,1,@00Z,'big", "paid,2,@01Z,tv 32'");
    assertThatThrownBy(this::verdicts).hasMessageContaining("line 2: a cell begins with a quote");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "type,n,ts\n"})
  void aFileWithNoRecordsProvesNoAbsence(String text) throws IOException {
    table("till", "type,n,ts", "sale,1,@00Z", "tick,0,@30Z");
    write("trace/bank.csv", text);
    assertThat(verdicts()).containsExactly("undecided");
  }

  @Test
  void aQuotedCellMayHoldLinesAndSeparators() throws IOException {
    table("till", "type,n,ts", "sale,1,@00Z");
    table("bank", "type,n,ts,note", "paid,1,@00Z,'for", "tea,2,milk,eggs'");
    assertThat(verdicts()).containsExactly("met");
  }

  @ParameterizedTest
  @CsvSource({"bank, broken", "bank/bank, undecided"})
  void onlyAFileInANodesFolderIsOneWriters(String file, String verdict) throws IOException {
    settings = "'writers': ['bank', 'standby']";
    table("till", "type,n,ts", "sale,1,@00Z", "tick,,@05Z");
    table(file, "type,n,ts", "tick,,@00Z", "tick,,@05Z");
    assertThat(verdicts()).containsExactly(verdict);
  }

  @ParameterizedTest
  @CsvSource({"'', broken", "printer, undecided"})
  void aTickThatNamesNoNodeCoversItsGroup(String at, String verdict) throws IOException {
    settings = "'writers': ['a'], 'node': '/at'";
    table("all", "type,n,ts,at", "sale,1,@00Z,till", "tick,,@05Z," + at);
    assertThat(verdicts()).containsExactly(verdict);
  }

  @ParameterizedTest
  @ValueSource(strings = {PAID, "once[0,10] paid(n == s.n) at till"})
  void aTraceMayBeginWithItsRestatement(String other) throws IOException {
    beginWithARestatement("not locked(n == s.n) at bank", other, "01");
    assertThat(verdicts()).containsExactlyInAnyOrder("broken", "met");
  }

  @Test
  void aRestatementProvesNoEventAbsentBeforeIt() throws IOException {
    beginWithARestatement(PREPAID, "locked(n == s.n) at bank", "01");
    assertThat(verdicts()).containsExactly("undecided", "undecided");
    beginWithARestatement(PAID, "locked(n == s.n) at bank", "00.060");
    assertThat(verdicts()).containsExactly("undecided", "undecided");
  }

  @Test
  void aFirstRestatementCountsBesideARuleThatLooksBackAtItsNode() throws IOException {
    beginWithARestatement("not locked(n == s.n) at bank", PREPAID, "01");
    assertThat(verdicts()).containsExactlyInAnyOrder("broken", "met");
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 2029, 2031, 2099})
  void aStrayLineOfAnotherYearIsNamed(int year) throws IOException {
    table("till", "type,n,ts", "sale,1,@00Z");
    table("bank", "type,n,ts", "tick,,@01Z", "tick,," + year + "-01-01T00:00:00Z");
    assertThatThrownBy(this::verdicts)
        .hasMessageContainingAll("line 3 of", "bank.csv is of " + year);
  }

  private void beginWithARestatement(String judged, String other, String soldAt)
      throws IOException {
    settings = "'writers': 'any', 'states': 'snapshot'";
    rules =
        """
        event lock(n: int) event unlock(n: int) state locked(n) from lock to unlock
        rule r on s: sale at till expect %s
        rule other on s: sale at till expect %s
        """
            .formatted(judged, other);
    table("bank", "type,n,ts", "snapshot,,@00.050Z", "lock,1,@00.050Z", "tick,,@05Z");
    table("till", "type,n,ts", "sale,1,@" + soldAt + "Z", "sale,2,@" + soldAt + "Z");
  }

  /** Those of the rule {@code r}. */
  private List<String> verdicts() throws IOException {
    write("topology.json", "{'nodes': ['till', 'bank']}");
    write("rules.obl", "event sale(n: int) event paid(n: int) " + rules);
    write(
        "sources.json",
        "{'sources': [{'from': 'http', 'at': 'all', 'time': '/ts', 'lateness': '2s', %s}]}"
            .formatted(settings));
    var out = new ByteArrayOutputStream();
    BacktestCommand.print(WorkloadFolder.load(folder), new EpochOffset(0, true), false, out);
    return out.toString(UTF_8)
        .lines()
        .map(Json::parse)
        .filter(it -> it.get("rule").text().equals("r"))
        .map(it -> it.get("verdict").text())
        .toList();
  }

  private void table(String name, String... rows) throws IOException {
    write(
        "trace/" + name + ".csv", String.join("\n", rows).replace("@", "2030-01-31T12:00:") + "\n");
  }

  private void write(String name, String text) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.resolveSibling(""));
    Files.writeString(file, text.replace('\'', '"'));
  }
}
