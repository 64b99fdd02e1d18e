package obligo.cli.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import obligo.cli.author.BacktestCommand;
import obligo.formats.Json;
import obligo.golden.KnownBug;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceTest {
  private static final long NOON_MS = 1_896_091_200_000L;
  private static final String SOURCE =
      "'from': 'http', 'at': 'all', 'time': '/ts', 'unit': 'ms', 'id': '/n', 'lateness': '2s'";

  @TempDir Path folder;
  private String report = "";
  private boolean hasPast = true;

  @BeforeEach
  void writeRules() throws IOException {
    write("topology.json", "{'nodes': ['till', 'bank']}");
    write(
        "rules.obl",
        "event sale(n: int) event paid(n: int) rule r on s: sale at till expect eventually[0,10] paid(n == s.n) at bank");
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': 'any'}]}");
  }

  @Test
  void lateAndRepeatedRecordsOfSeveralFilesGiveTheVerdictsOfTheSortedOnes() throws IOException {
    var sales = List.of(new StringBuilder(), new StringBuilder());
    var payments = new StringBuilder("\ufeffn;type;ts\r\n;tick;" + (NOON_MS - 8000) + "\r\n");
    for (int slot = 0; slot < 20_000; slot++) {
      // Every fiftieth comes 8 s late, and every hundredth comes on time too.
      for (int n :
          slot % 100 == 0
              ? List.of(slot, slot - 800)
              : List.of(slot % 50 == 0 ? slot - 800 : slot)) {
        if (n >= 0 && n < 19_000) {
          sales
              .get(n % 3 / 2)
              .append("{'type': 'sale', 'n': %d, 'ts': %d}\n".formatted(n, NOON_MS + 10L * n));
        }
        if (n >= 0 && n % 7 != 0) {
          payments.append("%d;paid;%d\r\n".formatted(n, NOON_MS + 10L * n + 1000));
        }
      }
    }
    write("trace/till/a.jsonl", sales.get(0).toString());
    write("trace/till/b.ndjson", sales.get(1) + "{'type': 'noise'}");
    write("trace/Bank.CSV", payments + ";tick;" + (NOON_MS + 200_000) + "\r\n;;\r\n");

    assertThat(new HashSet<>(backtest()))
        .isEqualTo(
            IntStream.range(0, 19_000)
                .mapToObj(n -> n / 10 + "." + n % 10 + (n % 7 == 0 ? " broken" : " met"))
                .collect(Collectors.toSet()));
    assertThat(report)
        .contains(
            "till: 19,000 events from 2030-01-31T12:00:00Z",
            "190 repeated, 1 passed over",
            "no such events: \"noise\"",
            "190 out of order, by up to 7990ms");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'any'", "['w']"})
  void theTimeAfterAndBeforeANodesFilesIsUnknown(String writers) throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': " + writers + "}]}");
    write(
        "trace/till.csv",
        "Type, N, TS\nsale, 1, %d\ntick, , %d".formatted(NOON_MS, NOON_MS + 5000));
    write("trace/bank.jsonl", line("tick", 0, 0) + line("tick", 0, 500));
    assertThat(backtest()).containsExactly("0.0 undecided");
    write("trace/bank.jsonl", line("tick", 0, 500) + line("tick", 0, 5000));
    assertThat(backtest()).containsExactly("0.0 undecided");
    assertThat(report).contains("covered from 2030-01-31T12:00:00.500Z to 2030-01-31T12:00:05Z");
    hasPast = false;
    assertThat(backtest()).containsExactly("0.0 broken");
  }

  @ParameterizedTest
  @CsvSource({"0, broken", "500, undecided"})
  void aNodeIsCoveredOnlyFromWhereItsLastWriterBegins(long fromMs, String verdict)
      throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': ['a', 'b']}]}");
    write("trace/till.jsonl", line("sale", 1, 0) + line("tick", 0, 5000));
    write("trace/bank/a.jsonl", ticks(0, 5000));
    write("trace/bank/b.jsonl", ticks(fromMs, 5000));
    assertThat(backtest()).containsExactly("0.0 " + verdict);
  }

  @ParameterizedTest
  @CsvSource({"50, broken", "2000, undecided"})
  void statesAreUnknownAfterAWriterThatBeginsLater(long fromMs, String verdict) throws IOException {
    write(
        "rules.obl",
        "event sale(n: int) event opened(n: int) event closed(n: int) state open(n) from opened to closed"
            + " rule r on s: sale at till expect open(n == s.n) at bank");
    write(
        "sources.json", "{'sources': [{" + SOURCE + ", 'writers': ['a', 'b'], 'states': 'off'}]}");
    write("trace/till.jsonl", ticks(0, 5000) + line("sale", 1, 3000));
    write("trace/bank/a.jsonl", ticks(0, 5000));
    write("trace/bank/b.jsonl", ticks(fromMs, 5000));
    assertThat(backtest()).containsExactly("30.0 " + verdict);
  }

  @ParameterizedTest
  @CsvSource({
    "log.2, log, undecided",
    "log-1, log-3, undecided",
    "log-2030-01-31-10, log-2030-01-31-12, undecided",
    "log-2030-01-31-23, log-2030-02-01-01, undecided",
    "log-2030-01-31.10, log, undecided",
    "log.2030-01-30.9, log.2030-01-31.0, undecided",
    "log.2030-01-31.0, log.2030-01-31.1, broken",
    "log-203001311200, log-203001311215, undecided",
    "log-201105, log, undecided",
    "2030013110, 2030013112, undecided",
    "export1, export3, undecided",
    "friday, sunday, undecided",
    "20300131, 20300201, broken",
    "export1, export2, broken",
    "log-2030-01-31-23, log-2030-02-01-00, broken",
    "log.2030-01-31_12, log, broken",
    "log-2029-12, log-2030-01, broken",
    "log-203001311259, log-203001311300, broken",
    "log-20300131120000, log-20300131120030, broken",
    "log.1, log, broken",
    "log-1, log-2, broken",
    "log-2030-01-31, log-2030-02-01, broken",
    "log-20300131, log, broken"
  })
  void theTimeOfARotatedFileThatIsMissingIsUnknown(String older, String newer, String verdict)
      throws IOException {
    write(
        "trace/till.jsonl",
        line("sale", 1, 10_000) + line("sale", 2, 25_000) + line("sale", 3, 45_000));
    write("trace/bank/" + older + ".jsonl", ticks(0, 20_000));
    write("trace/bank/" + newer + ".jsonl", ticks(30_000, 50_000));

    assertThat(backtest())
        .containsExactlyInAnyOrder("100.0 broken", "250.0 " + verdict, "450.0 broken");
    assertThat(report.contains("a file may be missing")).isEqualTo(verdict.equals("undecided"));
  }

  @Test
  @KnownBug(value = "midnight", fails = "250.0 undecided")
  void aDaysOnlyFileIsFollowedByTheNextDaysFirst() throws IOException {
    writeTheFirstFilesOfTwoDays();
    assertThat(backtest()).containsExactly("250.0 broken");
  }

  @Test
  void butTheSameFilesAreLeftIfThatDaysSecondIsMissing() throws IOException {
    writeTheFirstFilesOfTwoDays();
    List<String> withoutIt = backtest();
    write(
        "trace/bank/log.2030-01-30.1.jsonl",
        ticks(20_001) + line("paid", 2, 25_100) + ticks(29_999));

    assertThat(backtest()).containsExactly("250.0 met");
    assertThat(withoutIt).containsExactly("250.0 undecided");
  }

  private void writeTheFirstFilesOfTwoDays() throws IOException {
    write("trace/till.jsonl", line("sale", 2, 25_000));
    write("trace/bank/log.2030-01-30.0.jsonl", ticks(0, 20_000));
    write("trace/bank/log.2030-01-31.0.jsonl", ticks(30_000, 50_000));
  }

  @ParameterizedTest
  @CsvSource({
    "bank.2, bank, undecided",
    "bank.2030-01-31-10, bank.2030-01-31-12, undecided",
    "bank.1, bank, broken"
  })
  void soItIsOutsideAFolder(String older, String newer, String verdict) throws IOException {
    write("trace/till.jsonl", line("sale", 1, 25_000));
    write("trace/" + older + ".jsonl", ticks(0, 20_000));
    write("trace/" + newer + ".jsonl", ticks(30_000, 50_000));

    assertThat(backtest()).containsExactly("250.0 " + verdict);
  }

  @ParameterizedTest
  @CsvSource({
    "web-1.2, web-1, web-2, undecided",
    "web-1-2030-01-31-10, web-1-2030-01-31-12, web-2, undecided",
    "web-1.1, web-1, web-2, broken",
    "web1.1, web1, web2, broken"
  })
  void anotherWritersLogDoesNotHideAMissingFile(
      String older, String newer, String other, String verdict) throws IOException {
    write("trace/till.jsonl", line("sale", 1, 25_000));
    write("trace/bank/" + older + ".jsonl", ticks(0, 20_000));
    write("trace/bank/" + newer + ".jsonl", ticks(30_000, 50_000));
    write("trace/bank/" + other + ".jsonl", ticks(0, 50_000));

    assertThat(backtest()).containsExactly("250.0 " + verdict);
  }

  @Test
  void logsThatAreRotatedTogetherLeaveNoGap() throws IOException {
    write("trace/till.jsonl", line("sale", 1, 25_000));
    write("trace/bank/a.1.jsonl", ticks(0, 21_000));
    write("trace/bank/b.1.jsonl", ticks(0, 20_000));
    write("trace/bank/a.jsonl", ticks(31_000, 50_000));
    write("trace/bank/b.jsonl", ticks(30_000, 50_000));

    assertThat(backtest()).containsExactly("250.0 broken");
  }

  @ParameterizedTest
  @CsvSource({"a.log, b.log", "A, B", "a-export, b-export"})
  void aFileIsNamedAfterItsWriterWhateverFollows(String ofA, String ofB) throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': ['a', 'b']}]}");
    write("trace/till.jsonl", line("sale", 1, 0));
    write("trace/bank/" + ofA + ".jsonl", ticks(0, 5000));
    write("trace/bank/" + ofB + ".jsonl", ticks(0, 500));

    assertThat(backtest()).containsExactly("0.0 undecided");
  }

  @ParameterizedTest
  @CsvSource({"a.friday, a.sunday, undecided", "a.log.1, a.log, broken", "a.0, a, broken"})
  void wordsDoNotShowThatNoFileIsMissing(String older, String newer, String verdict)
      throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': ['a']}]}");
    write("trace/till.jsonl", line("sale", 1, 25_000));
    write("trace/bank/" + older + ".jsonl", ticks(0, 20_000));
    write("trace/bank/" + newer + ".jsonl", ticks(30_000, 50_000));

    assertThat(backtest()).containsExactly("250.0 " + verdict);
  }

  /** A payment of such a time may have been written just before a file began, or after it ended. */
  @ParameterizedTest
  @CsvSource({
    "1000, undecided",
    "3000, broken",
    "18000, undecided",
    "31000, undecided",
    "45000, broken",
    "48000, undecided"
  })
  void theEndsOfALogThatIsOutOfOrderAreUnknown(long saleMs, String verdict) throws IOException {
    write("trace/till.jsonl", line("sale", 1, saleMs));
    write("trace/bank/log.2.jsonl", ticks(3000, 0, 20_000));
    write("trace/bank/log.jsonl", ticks(30_000, 50_000, 47_000));

    assertThat(backtest()).containsExactly(saleMs / 100 + ".0 " + verdict);
  }

  @Test
  @KnownBug(value = "lone-straggler", fails = "300.0 undecided")
  void butOneStragglerFarBeyondTheLatenessCostsNoVerdict() throws IOException {
    write("trace/till.jsonl", line("sale", 1, 30_000));
    write("trace/bank.jsonl", ticks(0, 25_000, 6000, 45_000));

    assertThat(backtest()).containsExactly("300.0 broken");
  }

  @Test
  void soIsAllOfOneThatIsOutOfOrderByHalfItsLengthAndWithinTheLateness() throws IOException {
    write("trace/till.jsonl", line("sale", 1, 1000));
    write("trace/bank.jsonl", ticks(2000, 0, 3000));

    assertThat(backtest()).containsExactly("10.0 undecided");
  }

  @Test
  @KnownBug(value = "short-log", fails = "10.0 broken")
  void orBeyondIt() throws IOException {
    write("trace/till.jsonl", line("sale", 1, 1000));
    write("trace/bank.jsonl", ticks(3000, 0, 5000));

    assertThat(backtest()).containsExactly("10.0 undecided");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldStragglerCoversNoTimeBeforeItsFile(boolean followsAMissingOne) throws IOException {
    if (followsAMissingOne) {
      write("trace/bank/log.2.jsonl", ticks(0, 20_000));
    }
    write("trace/till.jsonl", line("sale", 1, 30_000) + line("sale", 2, 65_000));
    write(
        "trace/bank/log.jsonl",
        ticks(LongStream.range(60, 80).map(it -> 1000 * it).toArray()) + ticks(0));

    assertThat(backtest()).containsExactly("300.0 undecided", "650.0 broken");
  }

  @Test
  @KnownBug(value = "first-line", fails = "300.0 broken")
  void norDoesOneOnItsFirstLine() throws IOException {
    write("trace/bank/log.2.jsonl", ticks(0, 20_000));
    write("trace/till.jsonl", line("sale", 1, 30_000));
    write("trace/bank/log.jsonl", ticks(19_000, 60_000, 70_000));

    assertThat(backtest()).containsExactly("300.0 undecided");
  }

  @Test
  void anExportThatIsNotSortedByTimeIsWholeAtItsEnds() throws IOException {
    write("trace/till.jsonl", line("sale", 1, 0) + line("sale", 2, 18_000));
    write("trace/bank.jsonl", ticks(20_000, 0, 10_000));

    assertThat(backtest()).containsExactly("0.0 broken", "180.0 broken");
  }

  @Test
  void evenIfFewOfItsRecordsAreEarlierThanItsFirstLine() throws IOException {
    write("trace/till.jsonl", line("sale", 1, 0));
    write(
        "trace/bank.jsonl",
        ticks(LongStream.range(0, 100).map(it -> (5 + 13 * it) % 100 * 10_000).toArray()));

    assertThat(backtest()).containsExactly("0.0 broken");
  }

  @Test
  void aWritersFileThatEndsEarlyIsNamed() throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': ['a', 'b']}]}");
    write("trace/till.jsonl", line("sale", 1, 0) + line("tick", 0, 5000));
    write("trace/bank/a.jsonl", ticks(0, 5000));
    write("trace/bank/b.jsonl", ticks(0, 500));

    assertThat(backtest()).containsExactly("0.0 undecided");
    assertThat(report)
        .contains("b.jsonl ends at 2030-01-31T12:00:00.500Z")
        .doesNotContain("a.jsonl");
  }

  @Test
  void aBadRecordIsNamedByItsTime() throws IOException {
    write("trace/till.jsonl", "{'type': 'sale', 'n': 'x', 'ts': " + NOON_MS + "}");

    assertThatThrownBy(this::backtest).hasMessageContaining("time is \"" + NOON_MS);
  }

  /** The bad line may be of any time between 20 s and 30 s, where the files a and b meet. */
  @ParameterizedTest
  @CsvSource({
    "0 20 ?, 30 50",
    "0 20, ? 30 50",
    "0 20 ? 30 40, 41 50",
  })
  void aBadLineAtTheEdgeOfARotatedFileLeavesAGapUpToTheNext(String older, String newer)
      throws IOException {
    writeBadLines(older, newer);
    assertThat(backtest()).containsExactly("100.0 broken", "250.0 undecided", "450.0 broken");
  }

  @ParameterizedTest
  @CsvSource({"0 20, 50 40 30 ?", "0 20, 50 ? 22", "0 20 50, 40 30 ?", "? 20 15, 30 50"})
  void aBadLineOfAFileThatHasItsNewestFirstLeavesAGapWhereItMayBelong(String one, String other)
      throws IOException {
    writeBadLines(one, other);
    assertThat(backtest()).contains("250.0 undecided");
  }

  /** Each of the bank's files is given as the seconds of its ticks, with ? for a cut line. */
  private void writeBadLines(String rotated, String current) throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': 'any', 'bad': 'gap'}]}");
    write(
        "trace/till.jsonl",
        line("sale", 1, 10_000) + line("sale", 2, 25_000) + line("sale", 3, 45_000));
    for (var file : Map.of("log.1", rotated, "log", current).entrySet()) {
      write(
          "trace/bank/" + file.getKey() + ".jsonl",
          Stream.of(file.getValue().split(" "))
              .map(it -> it.equals("?") ? "{'type': 'pa\n" : ticks(1000 * Long.parseLong(it)))
              .collect(Collectors.joining()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"refuse", "gap"})
  void joinedLogsMayEachBeginWithAByteOrderMarkAndHaveNulls(String bad) throws IOException {
    write(
        "sources.json", "{'sources': [{" + SOURCE + ", 'writers': 'any', 'bad': '" + bad + "'}]}");
    write("trace/till.jsonl", line("sale", 1, 0) + "null\n" + line("sale", 2, 0));
    write("trace/bank.jsonl", "\ufeff" + ticks(0) + "\ufeff" + line("paid", 1, 9) + ticks(5000));
    assertThat(backtest()).containsExactlyInAnyOrder("0.0 met", "0.1 broken");
  }

  @Test
  void aMappingReadsTablesAndJsonAlikeAndSaysWhatNeverFitted() throws IOException {
    write(
        "sources.json",
        """
        {'sources': [{'from': 'http', 'at': 'all', 'time': '/at', 'zone': 'Asia/Tokyo', 'id': ['/id'], 'lateness': '2s', 'writers': 'any',
          'events': [{'type': 'sale', 'when': {'/kind': 'basket'}, 'each': '/items', 'fields': {'n': '.'}},
                     {'type': 'paid', 'when': {'/kind': 'payment', '/ok': true}, 'fields': {'n': '/of/item'}}]}]}
        """);
    String basket =
        "{'kind': 'basket', 'id': 1, 'at': '2030-01-31 21:00:00', 'items': [1, '2', 1]}\n";
    write("trace/till.jsonl", basket + basket + "{'at': '2030-01-31T12:00:05Z'}");
    String header = "kind,ok,id,of.item,at\n";
    write(
        "trace/bank.csv",
        header
            + "tick,,,,2030-01-31 21:00:00\ntick,,,,2030-01-31 21:00:05\n"
            + "payment,TRUE,1,1,2030-01-31 21:00:00.5\n"
            + header
            + "payment,FALSE,2,2,2030-01-31 21:00:00.6\n");

    assertThat(backtest()).containsExactlyInAnyOrder("0.0 met", "0.1 broken", "0.2 met");
    assertThat(report).contains("3 repeated, 1 passed over", "\"when\" and \"each\": paid");
    write("trace/bank.csv", "kind,id,of.item,at\npayment,1,1,2030-01-31 21:00:00.5\n");
    assertThatThrownBy(this::backtest).hasMessageContaining("points to the column \"ok\"");
  }

  @ParameterizedTest
  @CsvSource({"jsonl", "csv"})
  void aBadLineLeavesAGapAtItsTimeOrBetweenItsNeighbours(String ending) throws IOException {
    write(
        "sources.json",
        "{'sources': [{" + SOURCE.replace("2s", "0s") + ", 'writers': 'any', 'bad': 'gap'}]}");
    write(
        "trace/till.jsonl",
        IntStream.range(0, 5)
            .mapToObj(n -> line("sale", n, 10_000L * n))
            .collect(Collectors.joining()));
    String form = ending.equals("csv") ? "%s,%s,%s\n" : "{'type': '%s', 'n': '%s', 'ts': %s}\n";
    write(
        "trace/bank." + ending,
        (ending.equals("csv") ? "type,n,ts\n" : "")
            + form.formatted("tick", "", NOON_MS)
            + form.formatted("paid", "x", NOON_MS + 10_500)
            + form.formatted("tick", "", NOON_MS + 25_000)
            + form.formatted("paid", "x", "yesterday")
            + form.formatted("tick", "", NOON_MS + 35_000)
            + form.formatted("tick", "", NOON_MS + 45_000));

    assertThat(backtest())
        .containsExactlyInAnyOrder(
            "0.0 broken", "100.0 undecided", "200.0 broken", "300.0 undecided", "400.0 broken");
    assertThat(report)
        .contains("2 bad records left gaps", "bank." + ending + ": line ", "field \"n\"");
  }

  @Test
  void aBadRecordThatNamesNoNodeLeavesAGapAtEach() throws IOException {
    write(
        "sources.json",
        "{'sources': [{" + SOURCE + ", 'writers': 'any', 'node': '/at', 'bad': 'gap'}]}");
    write(
        "trace/all.csv",
        "type,n,ts,at\nsale,1,%d,till\npaid,1,%d,\ntick,,%d,\n"
            .formatted(NOON_MS, NOON_MS + 500, NOON_MS + 5000));
    assertThat(backtest()).containsExactly("0.0 undecided");
  }

  @Test
  void oneFileServesAGroup() throws IOException {
    write(
        "sources.json",
        "{'sources': [{" + SOURCE + ", 'writers': 'any', 'node': '/at/host', 'fields': '/data'}]}");
    write(
        "trace/all.tsv",
        "type\tn\tdata.n\tts\tat.host\npaid\tx\t1\t%d\tbank\nsale\ty\t1\t%d\ttill"
            .formatted(NOON_MS + 900, NOON_MS));
    assertThat(backtest()).containsExactly("0.0 met");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          till.csv   | kind,n,ts                         | line 1: sources.json points to the column "type"
          till.csv   | type,n,ts/sale,x,1896091200000    | line 2: field "n" of sale must be a whole number of 64 bits, but is the text "x"
          till.csv   | type,n,ts/sale,1,5,1896091200000  | line 2: it has 4 cells
          till.csv   | type,n,ts/sale,1,1896091200       | check the source's "unit"
          till.csv   | type;n;ts/sale;1.000;1896091200000 | line 2: the point in 1.000
          till.csv   | type,n,ts/sale,1,1.89609E+12      | line 2: the time 1.89609E+12 has lost
          till.csv   | type,ts,n,m/sale,1896091200000,1  | line 2: the file ends after 3 of
          till.jsonl | /{'type': 'sale'                  | line 2: not JSON
          till.log   | x                                 | would not be read
          all.jsonl  | {}                                | is for a group
          shop.jsonl | {}                                | is not named after a node
          """)
  void aBadFileIsNamedWithTheCause(String name, String text, String cause) throws IOException {
    write("trace/" + name, text.replace('/', '\n'));
    assertThatThrownBy(this::backtest)
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll(name, cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          till.csv.gz   | type,n,ts/sale,1,1896091200000/
          till.jsonl.gz | {"type": "sale", "n": 1, "ts": 1896091200000}/
          """)
  void plainTextAfterAPackedFileIsAnError(String name, String text) throws IOException {
    Path file = Files.createDirectories(folder.resolve("trace")).resolve(name);
    byte[] lines = text.replace('/', '\n').getBytes(UTF_8);
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(lines);
    }
    Files.write(file, lines, StandardOpenOption.APPEND);
    assertThatThrownBy(this::backtest)
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll(name, "after a valid .gz stream");
  }

  @ParameterizedTest
  @CsvSource({"59, thanks", "9, thanks", "9, 5\""})
  void aStrayQuoteIsRefused(int separator, String lastNote) throws IOException {
    String table =
        "type;n;ts;note\nsale;1;%d;'thanks\nsale;2;%d;%s\n".formatted(NOON_MS, NOON_MS, lastNote);
    write("trace/till.csv", table.replace(';', (char) separator));
    assertThatThrownBy(this::backtest).hasMessageContaining("line 2: a cell begins with a quote");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sum;by/1.500;ann      | may separate thousands
          sum;by/12,50;ann      | but is the text "12,50"
          sum;by/1.25E+01;ann   | may have lost digits
          sum;data.by/12.50;ann | there is no column "by"
          """)
  void aCellThatCouldBeMisreadIsRefused(String columns, String cause) throws IOException {
    writeApproval(columns, "2030-01-31T12:00:00Z");
    assertThatThrownBy(this::backtest).isInstanceOf(BadInput.class).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sum;by/12.50;\\N | 2030-01-31T12:00:00Z                | 0.0 broken
          sum;by/12.50     | 2030-01-31T12:00:00Z                | 0.0 broken
          sum;by/12.50;ann | 2030-01-31T12:00:00,250000000+00:00 | 2.0 met
          sum;by/7E+2;ann  | 2030-01-31 12:00:01.25 UTC          | 12.0 met
          sum;by/0E-8;ann  | 2030-01-31 12:00:01 +0000 UTC       | 10.0 met
          sum;by/12.50;ann | 20300131T120001Z                    | 10.0 met
          sum;by/12.50;ann | 20300131T130001.5+0100              | 15.0 met
          """)
  void nullsShortRowsAndOtherFormsOfATimeAreRead(String columns, String time, String verdict)
      throws IOException {
    writeApproval(columns, time);
    assertThat(backtest()).containsExactly(verdict);
  }

  private void writeApproval(String columns, String time) throws IOException {
    write(
        "rules.obl",
        "event paid(sum: decimal(2), by: text?) rule r on p: paid at bank expect has p.by");
    write(
        "sources.json",
        "{'sources': [{'from': 'http', 'at': 'all', 'time': '/ts', 'lateness': '2s', 'writers': 'any'}]}");
    write("trace/bank.csv", "type;ts;" + columns.replace("/", "\npaid;" + time + ";") + "\n");
  }

  @ParameterizedTest
  @CsvSource({"till.csv.gz", "till.jsonl.gz"})
  void aPackedFileThatIsCutOffIsCalledSo(String name) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(line("sale", 1, 0).getBytes(UTF_8));
    }
    Path file = Files.createDirectories(folder.resolve("trace")).resolve(name);
    Files.write(file, Arrays.copyOf(packed.toByteArray(), packed.size() - 20));
    assertThatThrownBy(this::backtest).hasMessageContainingAll(name, "is cut off");
  }

  @Test
  void joinedExportsWithOtherColumnsAreRefused() throws IOException {
    write("trace/till.csv", "type,ts,n,m\ntype,ts,m,n\nsale,%d,1,2".formatted(NOON_MS));
    assertThatThrownBy(this::backtest).hasMessageContaining("line 2: it names other columns");
  }

  @Test
  void aFileBesideItsPackedCopyIsRefused() throws IOException {
    write("trace/till.jsonl", line("sale", 1, 0));
    try (var out =
        new GZIPOutputStream(Files.newOutputStream(folder.resolve("trace/till.jsonl.gz")))) {
      Files.copy(folder.resolve("trace/till.jsonl"), out);
    }
    assertThatThrownBy(this::backtest).hasMessageContaining("would count twice");
  }

  @Test
  void aRepeatAfterALullIsDropped() throws IOException {
    write("trace/till.jsonl", line("sale", 1, 0) + line("sale", 2, 120_000).repeat(2));
    assertThat(backtest()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"0, 20, 600", "600, 20, 0", "20, 600, 0", "0, 600, 20"})
  void repeatsAreFoundInTheOrderOfTimeAndNotOfLines(int first, int second, int third)
      throws IOException {
    write(
        "trace/till.jsonl",
        IntStream.of(first, second, third)
            .mapToObj(seconds -> line("sale", 1, 1000L * seconds))
            .collect(Collectors.joining()));
    assertThat(backtest()).containsExactlyInAnyOrder("0.0 undecided", "6000.0 undecided");
  }

  @Test
  void theListOfWritersOrdersRecordsOfOneTime() throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': ['b', 'a']}]}");
    write("trace/till/a.jsonl", line("sale", 1, 0) + line("tick", 0, 5000));
    write("trace/till/b.jsonl", line("sale", 2, 0) + line("tick", 0, 5000));
    write("trace/bank.jsonl", line("paid", 2, 0) + line("tick", 0, 5000));
    assertThat(backtest()).containsExactlyInAnyOrder("0.0 met", "0.1 broken");
  }

  @ParameterizedTest
  @CsvSource({"a.1, undecided", "a-2030-01-31, undecided", "b.1, broken", "both, broken"})
  void aRotatedFileCoversOnlyItsOwnWriter(String name, String verdict) throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': ['a', 'b']}]}");
    write("trace/till.jsonl", line("sale", 1, 0) + line("tick", 0, 5000));
    write("trace/bank/a.jsonl", ticks(0, 5000));
    write("trace/bank/b.jsonl", ticks(0, 200));
    write("trace/bank/" + name + ".jsonl", ticks(200, 4000));
    assertThat(backtest()).containsExactly("0.0 " + verdict);
  }

  @ParameterizedTest
  @CsvSource({"a-2030-01-30, a-2030-01-31, true", "a.1, a, true", "a.2, a.1, false"})
  void aWritersOlderFileComesFirstAmongEqualTimes(String older, String newer, boolean isNamed)
      throws IOException {
    String writers = isNamed ? "['a']" : "'any'";
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': " + writers + "}]}");
    write(
        "trace/till/" + older + ".jsonl",
        line("tick", 0, 0) + line("tick", 1, 2000) + line("sale", 1, 2000));
    write("trace/till/" + newer + ".jsonl", line("sale", 2, 2000) + line("tick", 0, 5000));
    write("trace/bank.jsonl", line("paid", 1, 2000) + line("tick", 0, 5000));
    assertThat(backtest()).containsExactlyInAnyOrder("20.0 met", "20.1 broken");
  }

  @Test
  void aNodeIsCompleteOnlyAsFarAsItsSlowestWriter() throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': ['a', 'b']}]}");
    write("trace/till.jsonl", line("sale", 1, 0) + line("tick", 0, 5000));
    write("trace/bank/a.jsonl", ticks(0, 5000));
    assertThat(backtest()).containsExactly("0.0 undecided");
    write("trace/bank/b.jsonl", ticks(0, 200));
    assertThat(backtest()).containsExactly("0.0 undecided");
    write("trace/bank/b.jsonl", ticks(0, 5000));
    assertThat(backtest()).containsExactly("0.0 broken");
  }

  @ParameterizedTest
  @CsvSource({"1050, undecided", "1099, broken"})
  void anEpochInWhichTheFilesEndIsAGap(long endMs, String verdict) throws IOException {
    write("trace/till.jsonl", line("sale", 1, 0));
    write("trace/bank.jsonl", ticks(0, endMs));
    assertThat(backtest()).containsExactly("0.0 " + verdict);
  }

  @ParameterizedTest
  @CsvSource({
    "tick, 50, true, undecided",
    "tick, 0, true, broken",
    "paid, 50, true, met",
    "tick, 50, false, broken"
  })
  void anEpochInWhichTheFilesBeginIsAGap(
      String first, long startMs, boolean hasPast, String verdict) throws IOException {
    this.hasPast = hasPast;
    write("rules.obl", Files.readString(folder.resolve("rules.obl")).replace("eventually", "once"));
    write("trace/till.jsonl", line("sale", 1, 1000) + line("tick", 0, 5000));
    write("trace/bank.jsonl", line(first, 1, startMs) + ticks(5000));
    assertThat(backtest()).containsExactly("10.0 " + verdict);
  }

  @ParameterizedTest
  @CsvSource({"paid, till, undecided", "tick, till, undecided", "tick, bank, broken"})
  void aGroupsFileCoversEachNodeUpToItsOwnLatestRecord(String last, String at, String verdict)
      throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': ['a'], 'node': '/at'}]}");
    write(
        "trace/all.csv",
        "type,n,ts,at\nsale,1,%d,till\n%s,2,%d,%s".formatted(NOON_MS, last, NOON_MS + 5000, at));
    assertThat(backtest()).containsExactly("0.0 " + verdict);
  }

  @Test
  void recordsBeyondTheSlowestWriterStillCount() throws IOException {
    write("sources.json", "{'sources': [{" + SOURCE + ", 'writers': ['a', 'b']}]}");
    write("trace/till/a.jsonl", line("sale", 1, 0));
    write("trace/bank/a.jsonl", line("paid", 1, 500));
    assertThat(backtest()).containsExactly("0.0 met");
  }

  private static String ticks(long... afterNoonMs) {
    return LongStream.of(afterNoonMs)
        .mapToObj(ms -> line("tick", 0, ms))
        .collect(Collectors.joining());
  }

  private static String line(String type, int n, long afterNoonMs) {
    return "{'type': '%s', 'n': %d, 'ts': %d}\n".formatted(type, n, NOON_MS + afterNoonMs);
  }

  private List<String> backtest() throws IOException {
    var out = new ByteArrayOutputStream();
    report =
        BacktestCommand.print(WorkloadFolder.load(folder), new EpochOffset(0, hasPast), false, out);
    return out.toString(UTF_8)
        .lines()
        .map(Json::parse)
        .map(
            it ->
                (it.get("epoch").integer() - NOON_MS / 100)
                    + "."
                    + it.get("index").integer()
                    + " "
                    + it.get("verdict").text())
        .toList();
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).resolveSibling(""));
    Files.writeString(folder.resolve(name), text.replace('\'', '"'));
  }
}
