package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import obligo.golden.KnownBug;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What is refused because a process cannot tell a sound disk from an old one. */
@Timeout(180)
class WhileOthersAreAwayTest {
  @Test
  @KnownBug(value = "K79", fails = "an event with an undeclared member")
  void aProcessThatStartsWithoutTheControlLogSavesEvents(@TempDir Path folder) throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      List<String> all = cluster.deployment().processes().stream().map(ProcessSpec::name).toList();
      cluster.stopAtOnce(all);
      cluster.deployment().seats(0).forEach(cluster::start);
      String bare = "{'node':'a','epoch':0,'events':[{'type':'reply','id':1}]}";
      Await.until("a saves", () -> cluster.post("a", bare).statusCode() == 200);

      String more = "{'node':'a','epoch':1,'events':[{'type':'reply','id':1,'note':5}]}";
      assertThat(cluster.post("a", more).statusCode())
          .as("an event with an undeclared member")
          .isEqualTo(200);
    }
  }
}
