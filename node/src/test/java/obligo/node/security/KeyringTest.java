package obligo.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import obligo.node.Unreadable;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyringTest {
  private static final Deployment DEPLOYMENT =
      Placement.onThisMachine("rules", List.of("a", "b"), Set.of(), Settings.DEFAULT);

  @TempDir Path data;
  private Secrets secrets;
  private Keyring keyring;
  private X509Certificate first;

  @BeforeEach
  void certify(@TempDir Path folder) throws IOException {
    secrets = new Secrets(folder);
    secrets.certifyMissing(DEPLOYMENT.processes());
    first = present();
    start();
  }

  @Test
  void aRevocationThatCouldNotBeReadIsTriedAgain() throws IOException {
    revoke();

    Unreadable.during(secrets.revoked(), keyring::reloadIfChanged);
    assertThat(keyring.complaints()).hasSize(1);

    assertThat(accepts(first)).isFalse();
    assertThat(keyring.complaints()).isEmpty();
  }

  @Test
  void revokingWithdrawsEveryCertificateThatTheProcessWasGiven() throws IOException {
    for (int round = 0; round < 2; round++) {
      X509Certificate stolen = present();
      secrets.certify(List.of(DEPLOYMENT.process("b")));
      X509Certificate renewed = present();
      assertThat(List.of(stolen, renewed)).allMatch(this::accepts);

      revoke();

      assertThat(List.of(first, stolen, renewed)).noneMatch(this::accepts);
      assertThat(List.of(present(), keyring.identity().certificate())).allMatch(this::accepts);
    }
  }

  @Test
  void aRevocationCountsThoughTheProcessCannotReadItsOwnKey() throws IOException {
    revoke();
    Files.delete(secrets.identity("a"));

    assertThat(accepts(first)).isFalse();
    assertThat(keyring.complaints()).singleElement().asString().contains("a.pem is missing");
  }

  @Test
  void aLostFileUndoesNoRevocationEvenAfterARestart() throws IOException {
    revoke();
    keyring.reloadIfChanged();
    Files.delete(secrets.revoked());

    assertThat(accepts(first)).isFalse();
    start();
    assertThat(accepts(first)).isFalse();
    assertThat(keyring.complaints()).singleElement().asString().contains("revoked is missing");
  }

  @Test
  void aListOfSerialNumbersStillCounts() throws IOException {
    Files.writeString(secrets.revoked(), first.getSerialNumber().toString(16) + "\n");

    assertThat(accepts(first)).isFalse();
  }

  private void start() {
    keyring = new Keyring(secrets, "a", data);
  }

  private void revoke() throws IOException {
    secrets.revokeAndRenew(List.of(DEPLOYMENT.process("b")));
  }

  private X509Certificate present() {
    return Pem.certificate(secrets.identity("b"));
  }

  private boolean accepts(X509Certificate certificate) {
    keyring.reloadIfChanged();
    return keyring.identity().trust().accepts(certificate);
  }
}
