package obligo.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import obligo.formats.Format;
import obligo.formats.Sha256;
import obligo.golden.Golden;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GoldenTokensTest {
  @TempDir Path folder;

  @Test
  void aStoredFileGrantsWhatItDid() throws IOException {
    Path file = folder.resolve("tokens");
    List<String> roles = List.of("operator", "reader", "ledger:a", "ledger:b");
    Files.write(
        file,
        roles.stream()
            .map(role -> HexFormat.of().formatHex(Sha256.of("of " + role)) + " " + role)
            .toList());
    assertThat(new Tokens(file).revoke(Grant.parse("ledger:b"))).isOne();

    Golden.of(Format.TOKEN_FILE.id()).pin("tokens", Files.readAllBytes(file));
    var tokens = new Tokens(file);
    assertThat(tokens.revoked().all())
        .containsExactly(HexFormat.of().formatHex(Sha256.of("of ledger:b")));
    roles
        .subList(0, 3)
        .forEach(role -> assertThat(tokens.check("of " + role)).contains(Grant.parse(role)));

    Files.writeString(file, "format 99\n");
    assertThatThrownBy(() -> new Tokens(file)).hasMessageContaining("version 99");
  }

  @ParameterizedTest
  @ValueSource(strings = {"token-file.1", "token-file.2"})
  void aFileOfAnEarlierVersionIsWhole(String version) {
    var tokens = new Tokens(Golden.DATA.resolve(version).resolve("tokens"));
    tokens.refresh();

    assertThat(tokens.check("of ledger:a")).contains(Grant.parse("ledger:a"));
    assertThat(tokens.mayBeGood("another")).isFalse();
  }

  @Test
  void aTokenThatIsKeptOutlivesTheOthersOfItsRole() throws IOException {
    var tokens = new Tokens(folder.resolve("tokens"));
    Grant role = Grant.parse("ledger:a");
    String old = tokens.issue(role);
    String fresh = tokens.issue(role);

    assertThatThrownBy(() -> tokens.revoke(role, List.of("mistyped")))
        .hasMessageContaining("none was revoked");
    assertThat(tokens.revoke(role, List.of(fresh))).isOne();

    var read = new Tokens(tokens.file());
    assertThat(read.check(old)).isEmpty();
    assertThat(read.check(fresh)).contains(role);
  }

  @Test
  void aCopyThatStopsAtTheEndOfALineCallsNoGoodTokenBad() throws IOException {
    Path file = folder.resolve("tokens");
    var running = new Tokens(file);
    String first = running.issue(Grant.parse("reader"));
    String second = running.issue(Grant.parse("operator"));
    List<String> whole = Files.readAllLines(file);

    Files.write(file, whole.subList(0, 2));
    running.refresh();

    assertThat(running.check(first)).isPresent();
    assertThat(running.check(second)).isEmpty();
    assertThat(running.mayBeGood(second)).isTrue();
    assertThatThrownBy(() -> running.issue(Grant.parse("reader")))
        .hasMessageContaining("cut short");

    Files.write(file, whole.stream().filter(line -> !line.endsWith("operator")).toList());
    running.refresh();

    assertThat(running.mayBeGood(second)).isFalse();
  }
}
