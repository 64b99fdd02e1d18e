package obligo.cli.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.cli.author.BacktestCommand;
import obligo.formats.Json;
import obligo.golden.KnownBug;
import obligo.language.WorkloadFolder;
import obligo.model.EpochOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParallelLogsTest {
  private static final long NOON_S = 1_896_091_200L;

  @TempDir Path folder;

  /** Each of the bank's files is given with the seconds that it covers. No sale is paid. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'any' | a 0 60, b 20 40                                | undecided broken undecided
          'any' | web-1 0 60, web-2 20 40                        | undecided broken undecided
          'any' | web-1.1 0 20, web-1 20 60, web-2 20 60         | undecided broken broken
          ['w'] | host1 0 60, host2 0 40                         | broken broken undecided
          'any' | a-1 0 20, a-2 20 60, b-1 0 40, b-2 40 60       | broken broken broken
          'any' | export1 0 25, export2 20 45, export3 40 60     | broken broken broken
          'any' | log-1 0 21, log-2 20 60                        | broken broken broken
          'any' | 10.0.0.1 0 60, 10.0.0.2 20 40                  | undecided broken undecided
          'any' | topic.0 0 60, topic.1 20 40                    | undecided broken undecided
          'any' | 2030-01-31-a 0 60, 2030-01-31-b 20 40          | undecided broken undecided
          'any' | log-20300131-web1 0 60, log-20300131-web2 0 40 | broken broken undecided
          'any' | 20300130-a 0 25, 20300131-a 25 60, 20300131-b 0 60 | broken broken broken
          'any' | 203001311200-a 0 25, 203001311202-a 35 60, 203001311200-b 0 60 | broken undecided broken
          'any' | a.20300130.log.1 0 20, a.20300130.log 20 25, a.20300131.log.1 25 40, a.20300131.log 40 60 | broken broken broken
          'any' | 2030-01-31 0 25, 2030-02-01 35 60              | broken broken broken
          'any' | page1 0 60, page2 60                           | broken broken broken
          'any' | page1 0 40, page2 40 42 44 46 48 5 52 54 56 58 60 | broken broken broken
          'any' | log.1 0 40, log 40 42 44 46 48 5 52 54 56 58 60 | broken broken broken
          'any' | log.1 0 45 40 50, log 50 52                    | broken broken undecided
          'any' | log.2 8 9, log.1 9 45 40 60                    | undecided broken broken
          'any' | a 0 60, b 40 30 20                             | undecided broken undecided
          """)
  void oneWritersLogVouchesForNoOthersTime(String writers, String files, String verdicts)
      throws IOException {
    write("topology.json", "{'nodes': ['till', 'bank']}");
    write(
        "sources.json",
        "{'sources': [{'from': 'http', 'at': 'all', 'time': '/ts', 'unit': 's', 'lateness': '2s', 'writers': %s}]}"
            .formatted(writers));
    for (String file : files.split(", ", -1)) {
      String[] words = file.split(" ", -1);
      write("trace/bank/" + words[0] + ".jsonl", lines("tick", Stream.of(words).skip(1)));
    }

    assertVerdicts(verdicts);
  }

  /** The same files could be one writer's exports, as above, whose verdicts these would be. */
  @Test
  @KnownBug(
      value = "shifted-logs",
      fails = "assertVerdicts: .*actual: ..broken., .broken., .broken..")
  void norDoesOneThatSharesUnderHalfOfIt() throws IOException {
    oneWritersLogVouchesForNoOthersTime(
        "'any'", "web1 0 35, web2 25 60", "undecided broken undecided");
  }

  @Test
  void aGroupsFolderMayHaveAFileForEachNode() throws IOException {
    write("topology.json", "{'nodes': ['till', 'a', 'b'], 'groups': {'bank': ['a', 'b']}}");
    write(
        "sources.json",
        """
        {'sources': [
          {'from': 'http', 'at': 'till', 'time': '/ts', 'unit': 's', 'lateness': '2s', 'writers': ['w']},
          {'from': 'http', 'at': 'bank', 'time': '/ts', 'unit': 's', 'lateness': '2s', 'writers': ['w'], 'node': '/at'}]}
        """);
    write("trace/bank/a.jsonl", lines("tick", Stream.of("0", "60")).replace("}", ", 'at': 'a'}"));
    write("trace/bank/b.jsonl", lines("tick", Stream.of("0", "40")).replace("}", ", 'at': 'b'}"));

    assertVerdicts("broken broken undecided");
  }

  private void assertVerdicts(String verdicts) throws IOException {
    write(
        "rules.obl",
        "event sale() event paid() rule r on s: sale at till expect eventually[0,10] paid at bank");
    write("trace/till.jsonl", lines("sale", Stream.of("10", "30", "50")));
    var out = new ByteArrayOutputStream();
    var _ =
        BacktestCommand.print(WorkloadFolder.load(folder), new EpochOffset(0, true), false, out);

    assertThat(
            out.toString(UTF_8)
                .lines()
                .sorted()
                .map(line -> Json.parse(line).get("verdict").text()))
        .containsExactly(verdicts.split(" ", -1));
  }

  private static String lines(String type, Stream<String> seconds) {
    return seconds
        .map(it -> "{'type': '%s', 'ts': %d}\n".formatted(type, NOON_S + Long.parseLong(it)))
        .collect(Collectors.joining());
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).resolveSibling(""));
    Files.writeString(folder.resolve(name), text.replace('\'', '"'));
  }
}
