package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import obligo.client.Ledger;
import obligo.formats.Format;
import obligo.golden.Installed;
import obligo.model.Event;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.JsonParser;

@Timeout(120)
class ClientOnJava17Test {
  private static final String PROGRAM =
      """
      import java.util.List;
      import obligo.client.*;
      import obligo.formats.VerdictQuery;

      class Shop {
        public static void main(String[] args) {
          var cluster = Endpoints.of(List.of(args[0]), args[1]);
          try (var a = Ledger.open(cluster, "a"); var b = Ledger.open(cluster, "b")) {
            a.seal(List.of(a.event("ask").set("id", 7).build())).join();
            b.seal(List.of(b.event("reply").set("id", 7).build())).join();
          }
          try (var subscriber = new Subscriber(cluster, VerdictQuery.ALL.following())) {
            subscriber.forEach(verdict -> {
              System.out.println(Runtime.version().feature() + " " + verdict.verdict());
              subscriber.close();
            });
          }
        }
      }
      """;

  @Test
  void aLedgerAndASubscriberNeedOnlyTheirFourJars(@TempDir Path folder) throws Exception {
    Path java = Installed.java17();
    Path program = Files.writeString(folder.resolve("Shop.java"), PROGRAM);
    String classPath =
        Stream.of(Ledger.class, Format.class, Event.class, JsonParser.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
            .map(url -> Path.of(URI.create(url.toString())).toString())
            .collect(joining(File.pathSeparator));
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      URI url = cluster.deployment().process("a").url(cluster.deployment().settings());
      Process shop =
          new ProcessBuilder(
                  java.toString(),
                  "-cp",
                  classPath,
                  program.toString(),
                  url.toString(),
                  cluster.token)
              .redirectErrorStream(true)
              .start();
      try {
        shop.waitFor();
        assertThat(new String(shop.getInputStream().readAllBytes(), UTF_8)).endsWith("17 MET\n");
      } finally {
        shop.destroyForcibly();
      }
    }
  }
}
