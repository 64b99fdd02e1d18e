package obligo.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.model.Verdict.UNDECIDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.formats.Samples.Given;
import obligo.formats.VerdictFrame.Verdicts;
import obligo.formats.VerdictFrame.Version;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictFormsTest {
  private static final Schema SCHEMA = Samples.VOCABULARY.schema();
  private static final Versions VERSIONS =
      Versions.of(
          new Version(1, 0, List.of("a", "b"), SCHEMA),
          new Version(2, 10, List.of("b", "c"), SCHEMA));

  private final VerdictBlock.Builder builder = new VerdictBlock.Builder();

  @Test
  void aBlockGivesBackItsVerdictsInAnyOrder() {
    for (int seed = 0; seed < 500; seed++) {
      List<Given> given = Samples.verdicts(new Random(seed));
      VerdictBlock block = new VerdictBlock(Samples.blockOf(given, builder).bytes());

      assertThat(Samples.verdictsOf(block)).as("seed %d", seed).isEqualTo(given);
      assertThat(block.span()).isEqualTo(given.size());
    }
  }

  @Test
  void verdictsKeepTheirNumbersThroughFiltersAndCursors() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      List<Given> given = Samples.verdicts(random);
      int from = random.nextInt(given.size() + 1);
      Verdicts frame =
          new Verdicts(0, 100, 77, Samples.blockOf(given, builder))
              .select(100 + from / 2, (rule, _, _, _) -> rule % 2 == 0)
              .select(100 + from, (_, _, _, verdict) -> verdict != UNDECIDED);
      List<Integer> expected =
          IntStream.range(from, given.size())
              .filter(i -> given.get(i).rule() % 2 == 0 && given.get(i).verdict() != UNDECIDED)
              .boxed()
              .toList();

      List<Integer> places = new ArrayList<>();
      VerdictBlock.Reader reader = frame.block().reader();
      reader.replay((_, _, _, _, _, _) -> places.add((int) frame.first() + reader.covered() - 101));

      assertThat(places).as("seed %d", seed).isEqualTo(expected);
      assertThat(Samples.verdictsOf(frame.block()))
          .as("seed %d", seed)
          .isEqualTo(expected.stream().map(given::get).toList());
      assertThat(frame.next()).isEqualTo(100 + given.size());
    }
  }

  @Test
  void passingOverStretchesAndJoiningBlocksLeavesWhatTestingEachVerdictWould() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      List<Given> first = Samples.verdicts(random);
      List<Given> second = Samples.verdicts(random);
      int skip = random.nextInt(first.size() + 1);
      VerdictQuery query =
          switch (seed % 3) {
            case 0 -> VerdictQuery.ALL.withNodes("r0", VerdictQuery.NO_NODE);
            case 1 -> VerdictQuery.ALL.withOnly(MET, UNDECIDED);
            default -> VerdictQuery.ALL;
          };
      VerdictFilter filter = query.filter(Samples.VOCABULARY, VERSIONS);
      List<Given> all = Stream.concat(first.stream().skip(skip), second.stream()).toList();
      List<Integer> expected =
          IntStream.range(0, all.size())
              .filter(i -> filter.test(0, all.get(i).node(), 0, all.get(i).verdict()))
              .boxed()
              .toList();

      VerdictBlock joined =
          new VerdictBlock.Builder()
              .add(Samples.blockOf(first, builder), skip, filter)
              .add(Samples.blockOf(second, builder), 0, filter)
              .build();
      List<Integer> places = new ArrayList<>();
      VerdictBlock.Reader reader = joined.reader();
      reader.replay((_, _, _, _, _, _) -> places.add(reader.covered() - 1));

      assertThat(places).as("seed %d", seed).isEqualTo(expected);
      assertThat(Samples.verdictsOf(joined))
          .as("seed %d", seed)
          .isEqualTo(expected.stream().map(all::get).toList());
      assertThat(joined.span()).isEqualTo(all.size());
    }
  }

  @Test
  void aMetVerdictsTriggerHasNoReasonAndALateOneSaysWhenItHappened() throws IOException {
    Event note = new Event(2, new long[0], new String[] {"x"});
    builder.accept(1, 2, 9, 4, MET, new Evidence(note, "", 7));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    VerdictJson json = new VerdictJson(Samples.VOCABULARY, VERSIONS, out);

    builder.build().replay(json);
    json.flush();

    assertThat(out.toString(UTF_8))
        .endsWith("\"trigger\":{\"type\":\"note\",\"text\":\"x\"},\"own_epoch\":2}\n");
  }

  @Test
  void eachLineCarriesItsVersionAndTheCursorAfterIt() throws IOException {
    Event note = new Event(2, new long[0], new String[] {"\u00e9\""});
    builder.accept(1, 2, 9, 4, MET, null);
    builder.accept(1, 0, 10, 0, BROKEN, new Evidence(note, "too late"));
    builder.accept(0, -1, 11, -1, UNDECIDED, new Evidence(null, "a gap"));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    VerdictJson json = new VerdictJson(Samples.VOCABULARY, VERSIONS, out);

    Cursor after = json.write(new Verdicts(1, 34, 77, builder.build()), cursor(5, 34, 0));
    json.flush();

    assertThat(after).isEqualTo(cursor(5, 37, 0)).isEqualTo(Cursor.parse("c2-5.25_11.25_0_"));
    assertThat(out.toString(UTF_8))
        .isEqualTo(
            """
            {"rule":"b","node":"s0","epoch":9,"index":4,"verdict":"met","version":1,"cursor":"c2-5.25_z.25_0_"}
            {"rule":"c","node":"r0","epoch":10,"index":0,"verdict":"broken","version":2,\
            "cursor":"c2-5.25_10.25_0_","trigger":{"type":"note","text":"\\u00E9\\""},"reason":"too late"}
            {"rule":"b","epoch":11,"verdict":"undecided","version":2,"cursor":"c2-5.25_11.25_0_","reason":"a gap"}
            """);
  }

  @Test
  void aQuerySurvivesItsUrl() {
    VerdictQuery query =
        VerdictQuery.ALL
            .after(cursor(1, 2))
            .following()
            .withOnly(BROKEN, UNDECIDED)
            .withRules("a", "b")
            .withNodes("r0")
            .withPartition(1);
    Map<String, String> parameters =
        Arrays.stream(query.toQueryString().split("&"))
            .map(pair -> pair.split("="))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));

    assertThat(VerdictQuery.parse(parameters)).isEqualTo(query);
  }

  @Test
  void aFilterFindsARuleUnderEachOfItsNumbers() {
    VerdictFilter filter =
        VerdictQuery.ALL.withRules("b").withNodes("r1").filter(Samples.VOCABULARY, VERSIONS);

    assertThat(filter.test(1, 1, 9, MET)).isTrue();
    assertThat(filter.test(0, 1, 10, MET)).isTrue();
    assertThat(filter.test(1, 1, 10, MET)).isFalse();
    assertThat(filter.test(1, 0, 9, MET)).isFalse();
    assertThat(filter.test(1, -1, 9, MET)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "after, garbage, is not a cursor",
    "after, c2-1.a_2.b, is not a cursor",
    "after, c2-1_2_, is not a cursor",
    "after, c1_2_, another format of cursors",
    "after, c3-0_0_, another format of cursors",
    "after, c2-1.a_, not from this log",
    "follow, yes, must match",
    "only, bad, only takes",
    "partition, 2, numbered from 0 to 1",
    "node, nobody, there is no node",
    "rules, a, no parameter",
  })
  void aBadQuerySaysWhy(String name, String value, String complaint) {
    assertThatThrownBy(
            () -> {
              VerdictQuery query = VerdictQuery.parse(Map.of(name, value));
              query.start(2);
              query.filter(Samples.VOCABULARY, VERSIONS);
            })
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(complaint);
  }

  /** In the history that all verdicts here have. */
  private static Cursor cursor(long... counts) {
    return Cursor.of(
        Arrays.stream(counts)
            .mapToObj(count -> new LogPosition(count, 77))
            .toArray(LogPosition[]::new));
  }
}
