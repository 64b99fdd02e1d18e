package obligo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import obligo.golden.Installed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every command of docs/restarting-services.md as it stands there, on real processes. */
class RestartingServicesTest {
  private static final Pattern BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");
  private static final Pattern VERDICT = Pattern.compile("\\b(met|broken|undecided)\\b");
  private static final String DONE = "the page has ended";

  @TempDir Path folder;

  @Test
  void onlyACrashLeavesAGap() throws IOException, InterruptedException {
    List.of("python3", "curl", "jq").forEach(it -> Installed.program(it, it));
    Files.createSymbolicLink(folder.resolve("client"), Path.of("../client").toAbsolutePath());
    Path obligo =
        Files.writeString(
            folder.resolve("obligo"),
            "#!/bin/sh\nexec '%s/bin/java' -XX:TieredStopAtLevel=1 -cp '%s' %s \"$@\"\n"
                .formatted(
                    System.getProperty("java.home"),
                    System.getProperty("java.class.path"),
                    Obligo.class.getName()));
    assertThat(obligo.toFile().setExecutable(true)).isTrue();
    String page =
        BLOCK
            .matcher(Files.readString(Path.of("../docs/restarting-services.md")))
            .results()
            .map(it -> it.group(1))
            .collect(Collectors.joining());
    String script =
        """
        export PYTHONDONTWRITEBYTECODE=1
        trap 'kill $(jobs -p) 2> /dev/null; wait' EXIT
        set -e
        %s
        set +e
        echo %s
        ./obligo verdicts --data shop-data > verdicts
        """
            .formatted(page, DONE);
    Path output = folder.resolve("output");

    Process shell =
        new ProcessBuilder("bash", "-c", script)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      var _ = shell.waitFor(10, TimeUnit.MINUTES);
    } finally {
      shell.descendants().toList().forEach(ProcessHandle::destroyForcibly);
      shell.destroyForcibly();
    }

    assertThat(Files.readString(output)).contains(DONE);
    assertThat(Files.readAllLines(folder.resolve("verdicts")))
        .map(it -> VERDICT.matcher(it).results().map(MatchResult::group).findFirst().orElse(it))
        .containsExactly("broken", "broken", "broken", "broken", "undecided");
  }
}
