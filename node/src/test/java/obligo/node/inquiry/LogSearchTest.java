package obligo.node.inquiry;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import obligo.formats.VerdictBlock;
import obligo.golden.KnownBug;
import obligo.model.Verdict;
import obligo.storage.LogPartition;
import obligo.storage.StoredBlock;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A log of a billion verdicts. In each block, two nodes log one epoch; node 1 is far behind. */
class LogSearchTest {
  private static final int EVENTS = 5000;
  private static final int BLOCK = 2 * EVENTS;
  private static final long BLOCKS = 100_000;
  private static final long BEHIND = 20_000;

  /** One instance of this rule, of epoch 1, waited until that block. */
  private static final int LATE_RULE = 2;

  private static final long LATE_BLOCK = 2_000;

  private long first;
  private long blocks = BLOCKS;
  private int reads;
  private final LogPartition log =
      (LogPartition)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {LogPartition.class},
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "first" -> first;
                    case "end" -> blocks * BLOCK;
                    case "read" -> List.of(block((long) arguments[0] / BLOCK));
                    default -> throw new AssertionError(method);
                  });

  @Test
  void aVerdictIsFoundAfterFewReadsHoweverFarItsNodeIsBehind() {
    for (int node : List.of(0, 1)) {
      reads = 0;
      assertThat(new LogSearch(log, node, 54_321, 7, () -> true).find(Set.of(0), 54_321))
          .containsOnlyKeys(0);
      assertThat(reads).isLessThan(100);
    }
  }

  @Test
  void theSearchForAVerdictThatIsNotThereIsBounded() {
    assertThat(new LogSearch(log, 0, 54_321, 7, () -> true).find(Set.of(1), 54_321)).isEmpty();
    assertThat(reads).isLessThan(1500);
  }

  @Test
  void onlyASearchOfTheWholeLogSaysThatAnInstanceHasNoVerdict() {
    assertThat(verdictOfAbsentRule(() -> true)).as("in a long log").isEqualTo("unknown");
    blocks = 3;
    assertThat(verdictOfAbsentRule(() -> true)).isNull();
    assertThat(verdictOfAbsentRule(() -> false)).as("out of time").isEqualTo("unknown");
    first = BLOCK;
    assertThat(verdictOfAbsentRule(() -> true)).as("with retention").isEqualTo("unknown");
  }

  @Test
  void aVerdictThatWasLoggedLongAfterItsEventIsFound() {
    var search = new LogSearch(log, 1, 1, 7, () -> true);
    var nearTheEvent =
        Findings.Instance.of("late", search.find(Set.of(LATE_RULE), 1).get(LATE_RULE), search);
    var sources = new LateReply(log, LATE_BLOCK);

    Findings.Event found =
        new Findings.Event("b", 1, 7, Map.of(), List.of(nearTheEvent))
            .withLateVerdicts(sources::explainedVerdict);

    assertThat(nearTheEvent.verdict()).isEqualTo("unknown");
    assertThat(found.instances()).containsExactly(new Findings.Instance("late", "met", null));
    assertThat(reads).isLessThan(1500);
  }

  /** As when a node was away for long, while the others went on logging. */
  @Test
  @KnownBug("U6")
  void aVerdictThatWasLoggedLongAfterItWasDecidedIsFound() {
    var sources = new LateReply(log, 2);

    assertThat(sources.explainedVerdict("late")).isPresent();
  }

  @Test
  void onlyUnknownVerdictsAreExplainedAndThoseThatAreStillNotFoundStayUnknown() {
    var event =
        new Findings.Event(
            "b",
            1,
            7,
            Map.of(),
            List.of(
                new Findings.Instance("decided", "met", null),
                new Findings.Instance("open", null, null),
                new Findings.Instance("lost", "unknown", "not found")));
    List<String> explained = new ArrayList<>();

    Findings.Event after =
        event.withLateVerdicts(
            rule -> {
              explained.add(rule);
              return Optional.empty();
            });

    assertThat(after).isEqualTo(event);
    assertThat(explained).containsExactly("lost");
  }

  private @Nullable String verdictOfAbsentRule(BooleanSupplier mayGoOn) {
    var search = new LogSearch(log, 1, 1, 7, mayGoOn);
    return Findings.Instance.of("r", search.find(Set.of(1), 1).get(1), search).verdict();
  }

  private StoredBlock block(long number) {
    reads++;
    var block = new VerdictBlock.Builder();
    for (int i = 0; i < BLOCK; i++) {
      int node = i / EVENTS;
      if (number == LATE_BLOCK && i == BLOCK - 1) {
        block.accept(LATE_RULE, 1, 1, 7, Verdict.MET, null);
      } else {
        block.accept(0, node, number + (node == 0 ? BEHIND : 0), i % EVENTS, Verdict.MET, null);
      }
    }
    return new StoredBlock(number * BLOCK, BLOCK, 1, block.build().bytes());
  }
}
