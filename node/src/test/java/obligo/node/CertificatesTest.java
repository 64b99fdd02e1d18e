package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.client.Endpoints;
import obligo.client.Ledger;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.model.Verdict;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.node.security.Identity;
import obligo.node.security.Rotation;
import obligo.node.security.Secrets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Certificates change under a cluster that never restarts. */
@Timeout(300)
class CertificatesTest {
  private static final Settings WITH_TLS = Settings.DEFAULT.withClientTls(true);

  @TempDir Path folder;
  private long epochs;

  @Test
  void verdictsGoOnThroughARevocationAndARotation() throws IOException {
    try (var servers = new LocalServers(folder, WITH_TLS).startAll()) {
      var rotation = new Rotation(servers.secrets, servers.deployment().processes());
      Identity first = Identity.load(servers.secrets, "a");

      servers.secrets.revokeAndRenew(List.of(servers.deployment().process("b")));
      trade(servers);
      rotation.begin();
      trade(servers);
      rotation.issue();
      trade(servers);
      rotation.finish();
      trade(servers);

      assertThat(servers.server("b").identity().trust().accepts(first.certificate())).isFalse();
    }
  }

  @Test
  void stepsCanBeRepeatedButNotSkipped() throws IOException {
    try (var servers = new LocalServers(folder, WITH_TLS)) {
      var rotation = new Rotation(servers.secrets, servers.deployment().processes());

      assertThatThrownBy(rotation::issue).hasMessageContaining("--rotate begin");
      rotation.begin();
      String both = Files.readString(servers.secrets.authorityCertificate());
      rotation.begin();
      assertThatThrownBy(rotation::finish).hasMessageContaining("--rotate issue");
      rotation.issue();
      Identity issued = Identity.load(servers.secrets, "a");
      rotation.issue();

      assertThat(servers.secrets.authorityCertificate()).hasContent(both);
      assertThat(Identity.load(servers.secrets, "a")).isEqualTo(issued);
    }
  }

  @Test
  void aClientThatHasTheRevocationsRefusesARevokedKey(@TempDir Path copy) throws IOException {
    try (var servers = new LocalServers(folder, WITH_TLS).startAll()) {
      ProcessSpec stolen = servers.deployment().process("b");
      var operators = new Secrets(copy);
      for (String file : List.of("ca.crt", "ca.key", "processes", "processes/b.pem")) {
        Files.copy(servers.secrets.folder().resolve(file), copy.resolve(file));
      }
      var thief = Endpoints.of(List.of(stolen.url(WITH_TLS)), servers.token);
      var _ = new Operator(thief.trusting(operators.authorityCertificate())).get("/v1/role");
      assertThat(readInPython(servers, "b", operators)).containsExactly("[]");

      operators.revokeAndRenew(List.of(stolen));

      Endpoints told = thief.trusting(operators.authorityCertificate());
      assertThatThrownBy(
              () -> new Operator(told.withPatience(Duration.ofSeconds(5))).get("/v1/role"))
          .hasStackTraceContaining("its certificate is revoked");
      assertThat(readInPython(servers, "b", operators).toList().toString())
          .contains("its certificate is revoked");
      assertThat(readInPython(servers, "a", operators)).containsExactly("[]");
      Files.writeString(operators.revoked(), "b");
      assertThat(readInPython(servers, "b", operators).toList().toString()).contains("cut short");
    }
  }

  private static Stream<String> readInPython(LocalServers servers, String process, Secrets trusted)
      throws IOException {
    return PythonClientTest.outputOf(
        "import obligo; print(list(obligo.Client('%s', '%s', '%s', patience=%d).verdicts()))"
            .formatted(
                servers.deployment().process(process).url(WITH_TLS),
                servers.token,
                trusted.authorityCertificate(),
                Files.exists(trusted.revoked()) ? 5 : 60));
  }

  @Test
  void aFileOfSecretsThatCannotBeUsedIsAmongTheTroubles() throws IOException {
    try (var servers = new LocalServers(folder, WITH_TLS).startAll()) {
      var a =
          Endpoints.of(List.of(servers.deployment().process("a").url(WITH_TLS)), servers.token)
              .trusting(servers.secrets.authorityCertificate());

      Files.writeString(servers.secrets.revoked(), "");

      Await.until(
          "status names it", () -> new Operator(a).get("/v1/status").contains("revoked is empty"));
    }
  }

  /**
   * Once all have read their files, a client that trusts only today's authorities adds an epoch.
   */
  private void trade(LocalServers servers) {
    List<ProcessSpec> processes = servers.deployment().processes();
    for (ProcessSpec process : processes) {
      Identity onDisk = Identity.load(servers.secrets, process.name());
      Await.until("it reloads", () -> servers.server(process.name()).identity().equals(onDisk));
    }
    List<URI> urls = processes.stream().map(process -> process.url(WITH_TLS)).toList();
    var all = Endpoints.of(urls, servers.token).trusting(servers.secrets.authorityCertificate());
    try (Ledger a = Ledger.open(all, "a");
        Ledger b = Ledger.open(all, "b")) {
      a.seal(List.of(a.event("ask").set("id", epochs).build())).join();
      b.seal(List.of(b.event("reply").set("id", epochs).build())).join();
    }
    epochs++;
    List<Long> met = new ArrayList<>();
    var reader = new Subscriber(all, VerdictQuery.ALL.following());
    reader.forEach(
        verdict -> {
          assertThat(verdict.verdict()).isEqualTo(Verdict.MET);
          met.add(verdict.epoch());
          if (met.size() == epochs) {
            reader.close();
          }
        });
    assertThat(met).isEqualTo(LongStream.range(0, epochs).boxed().toList());
  }
}
