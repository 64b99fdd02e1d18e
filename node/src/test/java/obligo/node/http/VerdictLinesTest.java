package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import obligo.formats.Cursor;
import obligo.formats.LogPosition;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictQuery;
import obligo.formats.Vocabulary;
import obligo.model.Schema;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.node.subscription.Subscription;
import obligo.node.subscription.Tap;
import obligo.node.subscription.UnknownToken;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A followed read of two partitions, as JSON. */
@Timeout(60)
class VerdictLinesTest {
  private static final Vocabulary VOCABULARY =
      new Vocabulary(new Schema(List.of()), new Topology(List.of("a"), Map.of()));
  private static final Tap REFUSING =
      _ -> {
        throw new UnknownToken("log-1");
      };

  /** A pause of the JVM counts as a second at most, which must be under half of this. */
  @AutoClose private final Subscription subscription = new Subscription(2, Duration.ofSeconds(3));

  private final ByteArrayOutputStream out = new ByteArrayOutputStream();

  @Test
  void itNamesAPartitionThatIsOutOfReachAndGoesOnWithTheOther() {
    var block = new VerdictBlock.Builder();
    block.accept(0, 0, 7, 0, Verdict.MET, null);
    var later =
        new ArrayDeque<VerdictFrame>(
            List.of(
                new VerdictFrame.Version(1, 0, List.of("r"), VOCABULARY.schema()),
                new VerdictFrame.Verdicts(0, 0, 1, block.build())));
    follow(
        0,
        _ ->
            () -> {
              LockSupport.parkNanos(1_000_000);
              if (out.toString(UTF_8).contains("met")) {
                return new VerdictFrame.Refusal("undone");
              }
              return out.size() == 0 || later.isEmpty()
                  ? new VerdictFrame.KeepAlive()
                  : later.remove();
            });
    follow(1, REFUSING);

    assertThatThrownBy(this::send).hasMessage("undone");

    List<String> lines = out.toString(UTF_8).lines().toList();
    assertThat(lines.getFirst())
        .contains("\"status\":503", "\"partition\":1", "log-1 does not know");
    assertThat(lines).anyMatch(line -> line.contains("\"epoch\":7"));
    assertThat(lines.getLast()).contains("\"status\":410", "undone");
  }

  @Test
  void itIsCutShortIfItReachesNoPartition() {
    follow(0, REFUSING);
    follow(1, REFUSING);

    assertThatThrownBy(this::send).hasMessageContaining("no leader within reach");
    assertThat(out.toString(UTF_8).lines())
        .satisfiesExactly(
            line -> assertThat(line).contains("\"status\":503", "\"partition\":0"),
            line -> assertThat(line).contains("\"status\":503", "\"partition\":1"));
  }

  @Test
  void theFirstCursorOfAReadWithNoneSaysWhereEveryPartitionBegins() throws Exception {
    for (int partition : List.of(0, 1)) {
      var block = new VerdictBlock.Builder();
      block.accept(0, 0, 7, partition, Verdict.MET, null);
      var frames =
          List.of(
                  VerdictFrame.Verdicts.beginning(partition, new LogPosition(30, 1)),
                  new VerdictFrame.Version(1, 0, List.of("r"), VOCABULARY.schema()),
                  new VerdictFrame.Verdicts(partition, 30, 1, block.build()),
                  new VerdictFrame.End())
              .iterator();
      subscription.add(
          VerdictQuery.ALL.withPartition(partition), List.of(_ -> frames::next), Duration.ZERO);
      subscription.awaitOpen(Duration.ofDays(1));
    }

    new VerdictLines(VOCABULARY, VerdictQuery.ALL.start(2), false, out).send(subscription);

    assertThat(out.toString(UTF_8).lines().findFirst().orElseThrow())
        .containsAnyOf("c2-v.1_u.1_", "c2-u.1_v.1_");
  }

  private void follow(int partition, Tap replica) {
    subscription.add(
        VerdictQuery.ALL.after(Cursor.start(2)).following().withPartition(partition),
        List.of(replica),
        Duration.ofDays(1));
  }

  private void send() throws IOException, InterruptedException {
    new VerdictLines(VOCABULARY, Cursor.start(2), false, out).send(subscription);
  }
}
