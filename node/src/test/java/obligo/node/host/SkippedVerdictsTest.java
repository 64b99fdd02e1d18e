package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import obligo.formats.VerdictBlock;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.EpochOffset;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.node.Await;
import obligo.node.report.Counts;
import obligo.storage.LogPartition;
import obligo.storage.StoredBlock;
import org.junit.jupiter.api.Test;

/** The log has blocks of ten met verdicts, and gives one block for each read. */
class SkippedVerdictsTest {
  private static final Rulebook RULES =
      Rulebook.of(
          Rules.compile(
              "event ping() rule r on p: ping at a expect ping at a",
              new Topology(List.of("a"), Map.of())));

  private final SkippedVerdicts skipped = new SkippedVerdicts(log(), EpochOffset.NONE);
  private long first;
  private int reads;
  private boolean isDamaged;

  @Test
  void aCountThatRunsOutOfTimeSaysSoAndGoesOnWhereItStopped() {
    skipped.add(5, 37);
    skipped.add(60, 100);

    assertThat(skipped.count(() -> reads < 2)).hasValue("it is still being counted");
    assertThat(met()).isEqualTo(20);
    assertThat(skipped.count(() -> true)).isEmpty();
    assertThat(met()).isEqualTo(72);
  }

  @Test
  void aCountThatWasAskedForOnceGoesOnToItsEnd() {
    skipped.add(0, 100_000);

    skipped.countAside(() -> true, () -> true);

    Await.until("all are counted", () -> met() == 100_000);
    assertThat(skipped.count(() -> false)).isEmpty();
  }

  @Test
  void whatWasDeletedUncountedIsMissedForGood() {
    skipped.add(0, 100);
    first = 30;

    assertThat(skipped.count(() -> true)).hasValue("its oldest verdicts are deleted");
    assertThat(skipped.count(() -> true)).isPresent();
    assertThat(met()).isEqualTo(70);
  }

  @Test
  void whatCouldNotBeReadIsTriedAgain() {
    skipped.add(0, 100);
    isDamaged = true;
    assertThat(skipped.count(() -> true)).hasValue("it could not be read: damaged");

    isDamaged = false;

    assertThat(skipped.count(() -> true)).isEmpty();
    assertThat(met()).isEqualTo(100);
  }

  private long met() {
    return skipped.byRule().values().stream().map(Counts::of).mapToLong(Counts::met).sum();
  }

  private LogPartition log() {
    return (LogPartition)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LogPartition.class},
            (_, method, given) ->
                switch (method.getName()) {
                  case "first" -> first;
                  case "rulebook" -> RULES;
                  case "peek" -> List.of(blockWith((long) given[0]));
                  default -> throw new AssertionError(method);
                });
  }

  private StoredBlock blockWith(long verdict) throws IOException {
    if (isDamaged) {
      throw new IOException("damaged");
    }
    reads++;
    var block = new VerdictBlock.Builder();
    for (int index = 0; index < 10; index++) {
      block.accept(0, 0, verdict / 10, index, Verdict.MET, null);
    }
    return new StoredBlock(verdict / 10 * 10, 10, 0, block.build().bytes());
  }
}
