package obligo.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import obligo.model.BadInput;
import obligo.node.Unreadable;
import obligo.node.deployment.Placement;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretsTest {
  private static final List<ProcessSpec> PROCESSES =
      Placement.onThisMachine("rules", List.of("a", "b"), Set.of(), Settings.DEFAULT).processes();

  private Secrets secrets;

  @BeforeEach
  void certify(@TempDir Path folder) throws IOException {
    secrets = new Secrets(folder);
    secrets.certifyMissing(PROCESSES);
  }

  @Test
  void onlyTheOwnerCanReadThemAndTokensAreNotAmongThem() throws IOException {
    String token = secrets.tokens().issue(new Grant.Operator());

    try (var files = Files.walk(secrets.folder())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.getPosixFilePermissions(file))
            .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(Files.readString(file)).doesNotContain(token);
      }
    }
  }

  @Test
  void aRunningProcessSeesTokensComeAndGo() throws IOException {
    Tokens running = secrets.tokens();
    Grant ledger = new Grant.Ledger("a");

    String token = secrets.tokens().issue(ledger);
    running.refresh();
    assertThat(running.check(token)).contains(ledger);
    assertThat(running.check(token + "x")).isEmpty();

    assertThat(secrets.tokens().revoke(ledger)).isEqualTo(1);
    running.refresh();
    assertThat(running.check(token)).isEmpty();
  }

  @Test
  void tokensThatAreMadeAtOnceAreAllKept() throws IOException {
    Tokens one = secrets.tokens();
    Tokens other = secrets.tokens();

    List<String> made = List.of(one.issue(new Grant.Reader()), other.issue(new Grant.Operator()));

    assertThat(made).allMatch(token -> secrets.tokens().check(token).isPresent());
  }

  @Test
  void aFileThatIsBeingCopiedInRevokesNothingButOneThatStaysEmptyDoes() throws IOException {
    String token = secrets.tokens().issue(new Grant.Ledger("a"));
    Tokens running = secrets.tokens();

    for (String beginning : List.of(Files.readString(running.file()).substring(0, 72), "")) {
      Files.writeString(running.file(), beginning);
      running.refresh();
      assertThat(running.check(token)).contains(new Grant.Ledger("a"));
    }
    Files.setLastModifiedTime(running.file(), FileTime.fromMillis(0));
    running.refresh();

    assertThat(running.check(token)).isEmpty();
  }

  @Test
  void aFileThatCannotBeReadLetsNoRevokedTokenInAndIsTriedAgain() throws IOException {
    String kept = secrets.tokens().issue(new Grant.Reader());
    String revoked = secrets.tokens().issue(new Grant.Operator());
    Tokens running = secrets.tokens();
    assertThat(secrets.tokens().revoke(new Grant.Operator())).isEqualTo(1);

    Unreadable.during(
        running.file(),
        () -> {
          running.refresh();
          assertThat(running.check(revoked)).isEmpty();
        });
    running.refresh();

    assertThat(running.check(revoked)).isEmpty();
    assertThat(running.check(kept)).isPresent();
  }

  @Test
  void aTypoInTheFileKeepsTheTokensThatItStillListsAndNoOthers() throws IOException {
    String kept = secrets.tokens().issue(new Grant.Reader());
    String withoutTheOther = Files.readString(secrets.tokens().file());
    String revoked = secrets.tokens().issue(new Grant.Operator());
    Tokens running = secrets.tokens();

    Files.writeString(running.file(), withoutTheOther + "abc oprator\n");
    running.refresh();

    assertThat(running.check(revoked)).isEmpty();
    assertThat(running.check(kept)).isPresent();
  }

  @Test
  void newIdentitiesComeFromTheSameAuthority() throws IOException {
    Identity old = Identity.load(secrets, "a");

    secrets.certify(PROCESSES.subList(0, 1));

    Identity fresh = Identity.load(secrets, "a");
    assertThat(fresh.trust()).isEqualTo(old.trust());
    assertThat(fresh.certificate()).isNotEqualTo(old.certificate());
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.7", "fd00::7", "Ledger.example"})
  void aProcessThatHasMovedIsCertifiedAgainAndOnlyOnce(String host) throws IOException {
    List<ProcessSpec> moved = List.of(PROCESSES.getFirst().on("other", host));
    Identity old = Identity.load(secrets, "a");

    secrets.certifyMissing(moved);
    Identity renewed = Identity.load(secrets, "a");
    secrets.certifyMissing(moved);

    assertThat(renewed.certificate())
        .isNotEqualTo(old.certificate())
        .isEqualTo(Identity.load(secrets, "a").certificate());
  }

  @Test
  void aProcessDoesNotStartWithAnothersIdentity() throws IOException {
    Files.move(secrets.identity("b"), secrets.identity("a"), StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> Identity.load(secrets, "a"))
        .isInstanceOf(BadInput.class)
        .hasMessageEndingWith("is the certificate of b");
    assertThatThrownBy(() -> Identity.load(secrets, "b"))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("is missing");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 78})
  void noTokenIsRefusedForGoodWhileTheFileIsMissingOrCutShort(int length) throws IOException {
    String token = secrets.tokens().issue(new Grant.Ledger("a"));
    Tokens running = secrets.tokens();
    String whole = Files.readString(running.file());

    Files.delete(running.file());
    if (length >= 0) {
      Files.writeString(running.file(), whole.substring(0, length));
      Files.setLastModifiedTime(running.file(), FileTime.fromMillis(0));
    }
    running.refresh();
    assertThat(running.mayBeGood(token)).isTrue();

    Files.writeString(running.file(), whole);
    running.refresh();
    assertThat(running.check(token)).isPresent();
    assertThat(running.mayBeGood("another")).isFalse();
  }

  @Test
  void aLineThatIsCutShortGrantsNothingAndIsNotWrittenOver() throws IOException {
    String token = secrets.tokens().issue(new Grant.Ledger("r10"));
    Tokens running = secrets.tokens();
    String whole = Files.readString(running.file());
    Files.writeString(running.file(), whole.substring(0, whole.indexOf("r10") + 2));
    Files.setLastModifiedTime(running.file(), FileTime.fromMillis(0));

    running.refresh();

    assertThat(running.check(token)).isEmpty();
    assertThat(secrets.tokens().check(token)).isEmpty();
    assertThatThrownBy(() -> secrets.tokens().issue(new Grant.Reader()))
        .hasMessageContaining("cut short");
  }
}
