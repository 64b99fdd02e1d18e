package obligo.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import obligo.model.BadInput;
import obligo.model.Topology;
import org.junit.jupiter.api.Test;

class AmendmentTest {
  private static final String EVENTS = "event up(id: int)\nevent down(id: int)\n";
  private static final String RULE =
      "# \uD83D\uDCB8\nrule r%d\n  on u: up at crew\n  expect eventually[0,%d] down(id == u.id) at b\n";

  @Test
  void aFewRulesAmongThousandsTakeAFewBytesAndTheOthersAreShared() {
    List<String> rules = rules(2_000);
    RuleSet base = Rules.compile(files(rules, 1), crew("a", "b"));
    rules.set(700, RULE.formatted(700, 1));
    rules.remove(20);
    rules.add(RULE.formatted(9_999, 5));

    Amendment change = Amendment.of(base, files(rules, 1), crew("a", "b"));
    Rulebook.Version second = Rulebook.of(base).extend(1, 1, change.bytes()).version(2);

    assertThat(change.bytes()).hasSizeLessThan(150);
    assertThat(second.compilation().isReady()).isFalse();
    assertThat(second.ruleSet().rules().get(1_000)).isSameAs(base.rules().get(1_001));
  }

  @Test
  void aChangeOfGroupSendsNoRuleAgain() {
    List<RuleFile> files = files(rules(2_000), 3);
    RuleSet base = Rules.compile(files, crew("a", "b"));

    assertThat(Amendment.of(base, files, crew("a")).bytes()).hasSizeLessThan(200);
  }

  @Test
  void anyEditsGiveWhatCompilingAfreshWould() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      List<String> rules = rules(12);
      Rulebook book = Rulebook.of(Rules.compile(files(rules, 2), crew("a", "b")));
      for (int version = 2; version <= 4; version++) {
        edit(rules, random, version);
        List<RuleFile> files = files(rules, 1 + random.nextInt(3));
        Topology topology = random.nextInt(4) == 0 ? crew("a") : crew("a", "b");
        RuleSet base = book.version(version - 1).ruleSet();
        book = book.extend(version, version, Amendment.of(base, files, topology).bytes());

        RuleSet received = book.version(version).ruleSet();
        assertThat(received.sources()).as("seed %d", seed).isEqualTo(files);
        assertThat(received.rules())
            .as("seed %d", seed)
            .isEqualTo(Rules.compile(files, topology).rules());
      }
    }
  }

  @Test
  void eventsKeepTheirNumbersWhereverTheyAreWritten() {
    RuleSet base = Rules.compile(EVENTS, crew("a"));
    var moved = new RuleFile("rules.obl", "event down(id: int) event up(id: int)");

    assertThat(Amendment.of(base, List.of(moved), crew("a")).next().schema())
        .isEqualTo(base.schema());
  }

  @Test
  void aSummaryHasTheFieldsThatItsVersionAddedAndSharesASchemaThatIsTheSame() {
    String events = EVENTS.replace("up(id: int)", "up(id: int, fee: int?)");
    Rulebook book = Rulebook.of(Rules.compile(EVENTS, crew("a", "b")));
    for (String text : List.of(events, events + RULE.formatted(0, 1))) {
      var files = List.of(new RuleFile("rules.obl", text));
      int next = book.version() + 1;
      book = book.extend(next, next, Amendment.of(book.newest(), files, crew("a", "b")).bytes());
    }

    assertThat(book.versions())
        .extracting(version -> version.summary().schema().addedFields())
        .containsExactly(0, 1, 1);
    assertThat(book.version(3).summary().schema()).isSameAs(book.version(2).summary().schema());
  }

  @Test
  void damagedBytesAreRefusedBeforeAnythingIsCompiled() {
    RuleSet base = Rules.compile(EVENTS, crew("a"));
    byte[] bytes = Amendment.of(base, files(rules(3), 1), crew("a")).bytes();

    assertThatThrownBy(() -> Rulebook.of(base).extend(1, 1, Arrays.copyOf(bytes, bytes.length - 1)))
        .isInstanceOf(BadInput.class);
  }

  private static void edit(List<String> rules, Random random, int version) {
    for (int left = random.nextInt(4); left > 0; left--) {
      int at = random.nextInt(rules.size());
      switch (random.nextInt(5)) {
        case 0 -> rules.remove(at);
        case 1 -> rules.set(at, rules.get(at).replace("[0,", "[0,1"));
        case 2 -> rules.set(at, rules.get(at).replace("\n  ", " "));
        case 3 -> Collections.swap(rules, at, random.nextInt(rules.size()));
        default ->
            rules.add(
                at,
                "rule n%d_%d for each k in 1..3 on epoch expect up(id == $k) at a "
                    .formatted(version, left));
      }
    }
  }

  private static List<String> rules(int count) {
    return new ArrayList<>(
        IntStream.range(0, count).mapToObj(rule -> RULE.formatted(rule, 2 + rule % 9)).toList());
  }

  private static List<RuleFile> files(List<String> rules, int count) {
    List<RuleFile> files = new ArrayList<>();
    for (int file = 0; file < count; file++) {
      var part = rules.subList(rules.size() * file / count, rules.size() * (file + 1) / count);
      files.add(new RuleFile(file + ".obl", String.join("", part) + (file == 0 ? EVENTS : "")));
    }
    return files;
  }

  private static Topology crew(String... members) {
    return new Topology(List.of("a", "b"), Map.of("crew", List.of(members)));
  }
}
