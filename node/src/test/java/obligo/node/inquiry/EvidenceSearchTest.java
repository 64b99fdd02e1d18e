package obligo.node.inquiry;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.formats.EvidenceTexts;
import obligo.formats.VerdictBlock;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.storage.LogPartition;
import obligo.storage.StoredBlock;
import org.junit.jupiter.api.Test;

/** A log of five million verdicts. Each epoch is a block, and has one that is broken. */
class EvidenceSearchTest {
  private static final int BLOCK = 10_000;
  private static final long BLOCKS = 500;
  private static final String LONG = "x".repeat(400);
  private static final RuleSet RULES =
      Rules.compile(
          "event pay(id: text) rule r on p: pay at a expect pay at a",
          new Topology(List.of("a"), Map.of()));

  private int reads;

  private final LogPartition log =
      (LogPartition)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {LogPartition.class},
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "first" -> 0L;
                    case "end" -> BLOCKS * BLOCK;
                    case "rulebook" -> Rulebook.of(RULES);
                    case "read" -> List.of(block((long) arguments[0] / BLOCK));
                    default -> throw new AssertionError(method);
                  });

  @Test
  void aVerdictIsFoundOnceByItsWholeTextAtEitherEndAndWhereTwoStepsMeet() {
    for (long epoch : List.of(0L, 104L, 395L, 499L)) {
      for (boolean forward : List.of(false, true)) {
        EvidenceSearch.Result result = search(epoch, 0, forward, Integer.MAX_VALUE);
        assertThat(result.events())
            .flatExtracting(Findings.Event::instances)
            .containsExactly(new Findings.Instance("r", "broken", "in " + epoch));
        assertThat(result.stoppedNear()).isEqualTo(-1);
      }
    }
  }

  @Test
  void aSearchThatRunsOutOfTimeSaysSoAndAFirstEpochReachesTheRest() {
    EvidenceSearch.Result cut = search(200, 0, false, 100);
    assertThat(cut.events()).isEmpty();
    assertThat(cut.stoppedNear()).isGreaterThan(200);
    assertThat(search(200, 190, true, 100).events()).hasSize(1);
  }

  private EvidenceSearch.Result search(long epoch, long from, boolean forward, int mostReads) {
    reads = 0;
    var asked = new Inquiry.Evidence(List.of("a"), LONG + epoch, from, BLOCKS, 5, forward);
    return new EvidenceSearch(
            log,
            new Vocabulary(RULES.schema(), RULES.topology()),
            EpochOffset.NONE,
            Set.of(0),
            asked)
        .run(5, () -> reads < mostReads);
  }

  private StoredBlock block(long epoch) {
    reads++;
    var block = new VerdictBlock.Builder();
    Event trigger = EvidenceTexts.cut(new Event(0, new long[0], new String[] {LONG + epoch}));
    block.accept(0, 0, epoch, 0, Verdict.BROKEN, new Evidence(trigger, "in " + epoch));
    for (int index = 1; index < BLOCK; index++) {
      block.accept(0, 0, epoch, index, Verdict.MET, null);
    }
    return new StoredBlock(epoch * BLOCK, BLOCK, 1, block.build().bytes());
  }
}
