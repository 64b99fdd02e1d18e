package obligo.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import obligo.formats.Folders;
import obligo.node.deployment.Settings;
import obligo.node.security.Grant;
import obligo.node.security.Secrets;
import obligo.node.security.Tokens;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Timeout(200)
class RestoredTokensTest {
  @TempDir Path folder;
  private List<String> issued = List.of();
  private final Grant reader = new Grant.Reader();
  private final Grant ledger = new Grant.Ledger("till");

  @BeforeEach
  void backUp() throws Exception {
    try (var shop = Shop.create(folder.resolve("old"), Settings.DEFAULT)) {
      issued = List.of(tokens("old").issue(reader), tokens("old").issue(ledger));
      shop.sendBefore(20, 5, () -> true);
      assertThat(new CommandLine(new BackupCommand()).execute(at("backups"), "--data", at("old")))
          .isZero();
    }
  }

  @Test
  void aRestoreLetsNoRevokedTokenBackIn() throws Exception {
    assertThat(tokens("old").revoke(ledger)).isOne();

    assertThat(workAfterRestoring("beside")).containsExactly(reader);

    Files.copy(tokens("old").file(), folder.resolve("kept"));
    Folders.delete(folder.resolve("old"));
    assertThat(workAfterRestoring("told", "--tokens", at("kept"))).containsExactly(reader);
    assertThat(workAfterRestoring("assured", "--none-revoked")).containsExactly(reader, ledger);
    assertThat(workAfterRestoring("untold")).isEmpty();
    assertThat(workAfterRestoring("old")).isEmpty();
    assertThat(workAfterRestoring("beside-another", "--none-revoked"))
        .containsExactly(reader, ledger);
  }

  @Test
  void norDoesASecondRestoreOneThatTheFirstRestoredClusterRevoked() throws Exception {
    assertThat(workAfterReplacing("first")).containsExactly(reader, ledger);
    assertThat(tokens("first").revoke(ledger)).isOne();

    assertThat(workAfterReplacing("second")).containsExactly(reader);

    Folders.delete(folder.resolve("second"));
    assertThat(workAfterRestoring("trial")).isEmpty();
    Folders.delete(folder.resolve("first"));
    assertThat(workAfterReplacing("first")).isEmpty();
  }

  @Test
  void itKeepsOutWhatTheFirstKeptOutButNotATokenThatCameAfterItsBackup() throws Exception {
    Files.copy(
        tokens("old").file(),
        Files.createDirectories(folder.resolve("fewer/secrets")).resolve("tokens"));
    assertThat(tokens("fewer").revoke(ledger)).isOne();
    String older = new BackupFolder(folder.resolve("backups")).names().getLast();
    Grant later = new Grant.Ledger("bank");
    issued = List.of(issued.get(0), issued.get(1), tokens("old").issue(later));
    try (var _ = new Shop(folder.resolve("old"))) {
      assertThat(new CommandLine(new BackupCommand()).execute(at("backups"), "--data", at("old")))
          .isZero();
    }
    var options =
        Stream.of("--gone", "local", "--backup", older, "--tokens", at("fewer/secrets/tokens"));
    assertThat(workAfter("first", options)).containsExactly(reader);

    assertThat(workAfterReplacing("second")).containsExactly(reader, later);

    Files.copy(tokens("old").file(), tokens("first").file(), StandardCopyOption.REPLACE_EXISTING);
    assertThat(tokens("first").revoke(later)).isOne();
    assertThat(workAfterReplacing("third")).containsExactly(reader);
  }

  @Test
  void aRestoreThatWasThrownAwayHidesNoLaterOneAndLetsNoTokenBackIn() throws Exception {
    String older = new BackupFolder(folder.resolve("backups")).names().getLast();
    Grant later = new Grant.Ledger("bank");
    issued = List.of(issued.get(0), issued.get(1), tokens("old").issue(later));
    try (var _ = new Shop(folder.resolve("old"))) {
      assertThat(new CommandLine(new BackupCommand()).execute(at("backups"), "--data", at("old")))
          .isZero();
    }
    assertThat(workAfterReplacing("first")).containsExactly(reader, ledger, later);
    assertThat(tokens("first").revoke(later)).isOne();
    Folders.delete(folder.resolve("first"));
    var options = Stream.of("--gone", "local", "--backup", older, "--none-revoked");
    assertThat(workAfter("second", options)).containsExactly(reader, ledger);

    assertThat(workAfterReplacing("third")).containsExactly(reader, ledger);

    assertThat(RestoredTokens.lineageOf(tokens("old").file()))
        .containsExactly(tokens("old").file(), tokens("second").file(), tokens("third").file());
  }

  private List<Grant> workAfterReplacing(String target) {
    return workAfter(target, Stream.of("--gone", "local"));
  }

  private List<Grant> workAfterRestoring(String target, String... options) {
    return workAfter(target, Stream.concat(Stream.of("--free-ports"), Stream.of(options)));
  }

  private List<Grant> workAfter(String target, Stream<String> options) {
    var usual = Stream.of(at("backups"), "--data", at(target));
    String[] words = Stream.concat(usual, options).toArray(String[]::new);
    assertThat(new CommandLine(new RestoreCommand()).execute(words)).isZero();
    return issued.stream().flatMap(token -> tokens(target).check(token).stream()).toList();
  }

  private Tokens tokens(String cluster) {
    return new Secrets(folder.resolve(cluster).resolve("secrets")).tokens();
  }

  private String at(String name) {
    return folder.resolve(name).toString();
  }
}
