package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.client.Ledger;
import obligo.client.Refused;
import obligo.engine.Tuning;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.node.Server;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class FeedTest {
  private static final Settings SOON_TRIMMED =
      new Settings(
          Settings.JournalMode.LOCAL,
          20,
          0,
          0,
          false,
          false,
          false,
          true,
          Timetable.DEFAULT,
          IngestLimits.DEFAULT,
          new Tuning(100, Tuning.ADAPTIVE, 5),
          "");

  private final List<Server> servers = new ArrayList<>();
  private Connection connection;
  @TempDir Path folder;

  @BeforeEach
  void start(@TempDir Path data) throws IOException {
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": [\"n\"]}");
    Files.writeString(folder.resolve("rules.obl"), "event a() rule r on e: a at n expect a at n");
    Files.createDirectories(folder.resolve("trace"));
    var files = new DataFolder(data);
    Deployment deployment =
        files.create(
            WorkloadFolder.load(folder),
            Placement.onThisMachine(DataFolder.WORKLOAD, List.of("n"), Set.of(), SOON_TRIMMED));
    connection = new Connection(deployment, files.operatorToken(deployment));
    deployment
        .processes()
        .forEach(process -> servers.add(Server.start(files.deploymentFile(), process.name())));
  }

  @AfterEach
  void stop() {
    servers.parallelStream().forEach(Server::close);
  }

  @Test
  void aTraceCanBeFedAgainAfterItsFirstEpochsAreTrimmed() throws Exception {
    int epochs = feedUntilTrimmed();

    feed(epochs + 5, "");

    try (Ledger ledger = Ledger.open(connection.replicasOf(0), "n")) {
      assertThat(ledger.position()).isEqualTo(new Position(epochs + 5, 0));
    }
  }

  @Test
  void aTraceThatDiffersFromWhatIsSavedIsRefused() throws Exception {
    feed(2, "");

    assertThatThrownBy(() -> feed(3, "{'type':'a'}")).hasMessageContaining("contradicts");
  }

  @Test
  void alsoIfItDiffersOnlyInWhatATrimmedJournalStillKeeps() throws Exception {
    int epochs = feedUntilTrimmed();
    List<String> trace = lines(epochs - 1, "");
    trace.add("{'node':'n','epoch':%d,'events':[{'type':'a'}]}".formatted(epochs - 1));

    assertThatThrownBy(() -> feed(trace)).hasMessageContaining("contradicts");
  }

  @Test
  void anEmptyRestateAtTheNodesPositionIsNotTakenForSaved() throws Exception {
    int epochs = feedUntilTrimmed();
    List<String> trace = lines(epochs, "");
    trace.add("{'node':'n','epoch':%d,'end':'more','restate':true}".formatted(epochs));
    trace.add("{'node':'n','epoch':%d}".formatted(epochs));

    feed(trace);

    // The node would refuse this if it had ended the epoch without the mark.
    try (Ledger ledger = Ledger.open(connection.replicasOf(0), "n")) {
      var _ = ledger.send(new Batch(epochs, 0, List.of(), Batch.End.SEAL, epochs, true, false));
      ledger.flush();
    }
  }

  @Test
  void aBatchThatBeginsInATrimmedEpochIsSentFromTheNodesPosition() throws Exception {
    int epochs = feedUntilTrimmed();

    feed(List.of("{'node':'n','epoch':0,'through':%d}".formatted(epochs + 4)));

    try (Ledger ledger = Ledger.open(connection.replicasOf(0), "n")) {
      assertThat(ledger.position()).isEqualTo(new Position(epochs + 5, 0));
    }
  }

  @Test
  void soIsOneOfWhoseEventsSomeAreSaved() throws Exception {
    feed(List.of("{'node':'n','epoch':0,'end':'more','events':[{'type':'a'}]}"));

    feed(1, "{'type':'a'},{'type':'a'}");

    feed(1, "{'type':'a'},{'type':'a'}");
    assertThatThrownBy(() -> feed(1, "{'type':'a'}")).hasMessageContaining("contradicts");
  }

  private int feedUntilTrimmed() throws Exception {
    int epochs = 0;
    do {
      feed(++epochs, "");
    } while (keepsEpochZero());
    return epochs;
  }

  private boolean keepsEpochZero() {
    try (Ledger ledger = Ledger.open(connection.replicasOf(0), "n")) {
      var _ = ledger.send(Batch.sealed(0, List.of()));
      ledger.flush();
      return true;
    } catch (Refused _) {
      return false;
    }
  }

  private void feed(int epochs, String events) throws Exception {
    feed(lines(epochs, events));
  }

  private static List<String> lines(int epochs, String events) {
    return IntStream.range(0, epochs)
        .mapToObj(epoch -> "{'node':'n','epoch':%d,'events':[%s]}".formatted(epoch, events))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void feed(List<String> lines) throws Exception {
    Files.write(
        folder.resolve("trace/n.jsonl"),
        lines.stream().map(line -> line.replace('\'', '"')).toList());
    new Feed(connection, WorkloadFolder.load(folder), false, false)
        .run(List.of(0), () -> {}, _ -> {});
  }
}
