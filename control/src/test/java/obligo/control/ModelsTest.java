package obligo.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import obligo.golden.Installed;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Has Spin check the models in {@code models/}, if it and a C compiler are installed. */
class ModelsTest {
  private static final Path MODELS = Path.of("models").toAbsolutePath();

  @TempDir Path folder;

  @BeforeAll
  static void requireSpin() {
    var _ = Installed.program("spin", "spin");
    var _ = Installed.program("gcc", "gcc");
  }

  static List<String> models() {
    return List.of("grant.pml", "loss.pml", "site.pml", "gate.pml", "pledge.pml", "floor.pml");
  }

  static List<Arguments> brokenVariants() throws IOException {
    List<Arguments> variants = new ArrayList<>();
    for (String model : models()) {
      Pattern.compile("BROKEN_\\w+")
          .matcher(Files.readString(MODELS.resolve(model)))
          .results()
          .map(MatchResult::group)
          .forEach(variant -> variants.add(Arguments.of(model, variant)));
    }
    return variants;
  }

  @ParameterizedTest
  @MethodSource("models")
  void theModelHoldsInEveryState(String model) throws Exception {
    assertThat(check(model, "SOUND"))
        .contains("errors: 0")
        .doesNotContain("too small", "Search not completed");
  }

  @ParameterizedTest
  @MethodSource("brokenVariants")
  void itFailsWithoutAnyOneOfItsPrecautions(String model, String variant) throws Exception {
    assertThat(check(model, variant)).contains("assertion violated", "errors: 1");
  }

  private String check(String model, String variant) throws Exception {
    run("spin", "-D" + variant, "-a", MODELS.resolve(model).toString());
    run("gcc", "-DSAFETY", "-o", "pan", "pan.c");
    return run(folder.resolve("pan").toString(), "-w22");
  }

  private String run(String... command) throws Exception {
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
