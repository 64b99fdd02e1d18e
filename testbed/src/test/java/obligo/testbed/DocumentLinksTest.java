package obligo.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every link in a page, and every page that code or configuration names, leads somewhere. */
class DocumentLinksTest {
  private static final Path ROOT = Path.of("..");
  private static final Set<String> GENERATED = Set.of(".git", "target", "build", "dist");
  private static final Pattern TEXT =
      Pattern.compile(".*\\.(md|java|py|js|html|ya?ml|service|obl|test|pml|txt)");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)\\s]+)\\)");
  private static final Pattern MENTION =
      Pattern.compile("(?<![\\w/])((?:docs|journal)/[\\w/-]+\\.md(?:#[\\w-]+)?)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");
  private static final Pattern ALERT = Pattern.compile("\\b(Obligo[A-Z]\\w+)");

  @Test
  void noLinkIsDead() {
    assertThat(textsIn(ROOT)).contains(ROOT.resolve("README.md"), ROOT.resolve("release/build"));
    assertThat(deadLinks(ROOT)).isEmpty();
  }

  @Test
  void theCheckFindsMissingPagesAndHeadings(@TempDir Path root) throws IOException {
    Path docs = Files.createDirectory(root.resolve("docs"));
    String gone = root.relativize(docs.resolve("gone.md")).toString();
    Files.writeString(root.resolve("A.java"), "// See " + gone + ".");
    Files.writeString(
        docs.resolve("a.md"),
        """
        # A node's `heap`
        [1](a.md#a-nodes-heap) [2](#a-nodes-heap) [3](b.md) [4](a.md#comment) `count[0,1](x)`
        ```sh
        # comment
        ```
        """);

    assertThat(deadLinks(root))
        .map(line -> line.substring(line.lastIndexOf(' ') + 1))
        .containsExactlyInAnyOrder(gone, "b.md", "a.md#comment");
  }

  @Test
  void everyAlertIsInTheRunbookAndLinksToIt() {
    String rules = read(ROOT.resolve("ops/prometheus-rules.yml"));
    Path alerter = ROOT.resolve("cli/src/main/java/obligo/cli/alert");
    List<String> ofAlerter = textsIn(alerter).flatMap(file -> all(ALERT, read(file))).toList();

    assertThat(Stream.of(rules.split("- alert: ", -1)).skip(1))
        .isNotEmpty()
        .allMatch(alert -> alert.contains("runbook: docs/runbook.md#"));
    assertThat(all(ALERT, read(alerter.resolve("Runbook.java")))).containsAll(ofAlerter);
    assertThat(all(ALERT, read(ROOT.resolve("docs/runbook.md"))))
        .hasSameElementsAs(Stream.concat(ofAlerter.stream(), all(ALERT, rules)).toList());
  }

  private static List<String> deadLinks(Path root) {
    return textsIn(root)
        .flatMap(file -> deadLinks(root, file).map(link -> file + " names " + link))
        .toList();
  }

  private static Stream<String> deadLinks(Path root, Path file) {
    String text = read(file);
    String prose =
        file.toString().endsWith(".md") ? withoutCodeBlocks(text).replaceAll("`[^`\n]*`", "") : "";
    return Stream.concat(
        all(LINK, prose).filter(link -> !leadsSomewhere(file, link)),
        all(MENTION, text).filter(link -> !leadsSomewhere(root.resolve("README.md"), link)));
  }

  private static boolean leadsSomewhere(Path from, String link) {
    String[] parts = link.split("#", 2);
    Path page = parts[0].isEmpty() ? from : from.resolveSibling(parts[0]);
    return Files.exists(page) && (parts.length == 1 || anchorsOf(page).anyMatch(parts[1]::equals));
  }

  private static Stream<String> anchorsOf(Path page) {
    return all(HEADING, withoutCodeBlocks(read(page)))
        .map(heading -> heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", ""))
        .map(heading -> heading.replace(' ', '-'));
  }

  private static String withoutCodeBlocks(String markdown) {
    return CODE_BLOCK.matcher(markdown).replaceAll("");
  }

  private static Stream<String> all(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1));
  }

  private static Stream<Path> textsIn(Path path) {
    String name = path.getFileName().toString();
    if (!Files.isDirectory(path)) {
      return TEXT.matcher(name).matches() || Files.isExecutable(path)
          ? Stream.of(path)
          : Stream.empty();
    }
    if (GENERATED.contains(name)) {
      return Stream.empty();
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.toList().stream().flatMap(DocumentLinksTest::textsIn);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
