package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import obligo.client.Ledger;
import obligo.client.Operator;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.node.Server;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A field is added after a sender of binary batches has read the declarations. */
@Timeout(180)
class SendersAndNewFieldsTest {
  private final List<Server> servers = new ArrayList<>();
  private Connection connection;
  @TempDir Path folder;

  @BeforeEach
  void start(@TempDir Path data) throws IOException {
    Files.writeString(folder.resolve("topology.json"), json("{'nodes': ['n']}"));
    Files.writeString(folder.resolve("rules.obl"), "event sale(id: int)");
    Files.writeString(
        Files.createDirectory(folder.resolve("trace")).resolve("n.jsonl"),
        json("{'node':'n','epoch':0,'events':[{'type':'sale','id':1,'fee':3}]}\n"));
    Settings settings = Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL);
    var files = new DataFolder(data);
    Deployment deployment =
        files.create(
            WorkloadFolder.load(folder),
            Placement.onThisMachine(DataFolder.WORKLOAD, List.of("n"), Set.of(), settings));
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
  void aLedgerGoesOn() {
    try (Ledger ledger = Ledger.open(connection.replicasOf(0), "n")) {
      addTheField();

      assertThat(ledger.seal(List.of(ledger.event("sale").set("id", 1).build())).join())
          .isEqualTo(new Position(1, 0));
    }
  }

  @Test
  void aFeedSavesTheField() throws Exception {
    new Feed(connection, WorkloadFolder.load(folder), false, false)
        .run(List.of(0), () -> {}, _ -> addTheField());

    sendAgainWithFee(3);
    assertThatThrownBy(() -> sendAgainWithFee(4)).hasMessageContaining("contradicts");
  }

  private void sendAgainWithFee(int fee) {
    try (Ledger ledger = Ledger.open(connection.replicasOf(0), "n")) {
      var sale = ledger.event("sale").set("id", 1).set("fee", fee).build();
      var _ = ledger.send(Batch.sealed(0, List.of(sale)));
    }
  }

  private void addTheField() {
    var node = new Operator(connection.replicasOf(0));
    assertThat(node.confirmedVocabulary().schema().addedFields()).isZero();
    node.post(
        "/v1/rules",
        json(
            "{'base':1,'topology':{'nodes':['n']},'files':[{'name':'rules.obl','text':'event sale(id: int, fee: int?)'}]}"));
    assertThat(node.confirmedVocabulary().schema().addedFields()).isOne();
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
