package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.control.ControlPosition;
import obligo.formats.Folders;
import obligo.node.deployment.Settings;
import obligo.node.host.ControlWitness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster so large that nodes reach the control log through relays. Only a few processes run. */
@Timeout(180)
class RelayedWitnessTest {
  private static final List<String> LOGS = List.of("log-0", "log-1", "log-2");
  private static final List<String> RUNNING = List.of("a", "b", "c");
  private static final List<String> NODES =
      Stream.concat(RUNNING.stream(), IntStream.range(0, 200).mapToObj(it -> "n" + it)).toList();

  @Test
  void aCloseIsRecordedAndAnEmptiedControlLogIsFoundOut(@TempDir Path folder) throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, LocalServers.RULES, NODES)) {
      LOGS.forEach(cluster::start);
      RUNNING.forEach(cluster::start);
      assertThat(cluster.postToLeader("{'node':'c','epoch':0,'close':true}").statusCode())
          .isEqualTo(200);
      Await.until(
          "the control log has the close",
          () ->
              !cluster
                  .server("log-0")
                  .host()
                  .controlLog()
                  .orElseThrow()
                  .state()
                  .endsOf(2)
                  .isEmpty());
      Path data = Path.of(cluster.deployment().process("a").data());
      Await.until(
          "a node has seen the control log",
          () -> !ControlWitness.positionIn(data).equals(ControlPosition.NONE));

      cluster.whileTheLogIsStopped(Folders::delete);

      Await.until("a node hears of the halt", () -> cluster.server("a").host().hasSeenHalt());
    }
  }
}
