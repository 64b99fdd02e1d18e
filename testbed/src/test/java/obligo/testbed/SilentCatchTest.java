package obligo.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.source.tree.CatchTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.ThrowTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.SourcePositions;
import com.sun.source.util.TreeScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No shipped code catches an exception and carries on without a word. */
class SilentCatchTest {
  private static final Set<String> NOT_SHIPPED = Set.of("golden", "testbed");

  /** These say that a wait is over, and not that something has failed. */
  private static final Set<String> ENDS_OF_WAITS =
      Set.of("TimeoutException", "InterruptedException");

  /** These hide defects, so no comment excuses dropping one. */
  private static final Set<String> BROAD =
      Set.of("Throwable", "Exception", "RuntimeException", "Error", "UnreadableData");

  @Test
  void everyCatchThrowsOrPassesItsExceptionOnOrIsNarrowAndSaysWhy() throws IOException {
    List<Path> sources;
    try (Stream<Path> modules = Files.list(Path.of(".."))) {
      sources =
          modules
              .filter(module -> !NOT_SHIPPED.contains(module.getFileName().toString()))
              .map(module -> module.resolve("src/main/java"))
              .filter(Files::isDirectory)
              .flatMap(SilentCatchTest::sourcesIn)
              .toList();
    }

    assertThat(sources).hasSizeGreaterThan(100);
    assertThat(silentCatches(sources))
        .as(
            "throw, or log or pass on the exception, or catch a narrow type and say in a comment why nothing is lost")
        .isEmpty();
  }

  @Test
  void theCheckTellsSilentCatchesFromOthers(@TempDir Path folder) throws IOException {
    String source =
        """
        class A { void f() {
          try {} catch (IOException e) { return; }
          try {} catch (IOException | RuntimeException e) { /* Fine. */ }
          try {} catch (IOException e) { if (bad) throw new Other(); }
          try {} catch (IOException e) { /* The caller tries again. */ }
          try {} catch (RuntimeException e) { log(e); }
          try {} catch (RuntimeException e) { throw new Other(); }
          try {} catch (TimeoutException e) {}
        } }
        """;

    assertThat(silentCatches(List.of(Files.writeString(folder.resolve("A.java"), source))))
        .map(place -> place.substring(place.lastIndexOf(':') + 1))
        .containsExactly("2", "3", "4");
  }

  private static Stream<Path> sourcesIn(Path folder) {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(file -> file.toString().endsWith(".java")).toList().stream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> silentCatches(List<Path> sources) throws IOException {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    List<String> places = new ArrayList<>();
    try (var files = compiler.getStandardFileManager(null, null, UTF_8)) {
      var task =
          (JavacTask)
              compiler.getTask(
                  null, files, null, null, null, files.getJavaFileObjectsFromPaths(sources));
      SourcePositions positions = Trees.instance(task).getSourcePositions();
      for (CompilationUnitTree unit : task.parse()) {
        String text = unit.getSourceFile().getCharContent(true).toString();
        new TreeScanner<@Nullable Void, @Nullable Void>() {
          @Override
          public @Nullable Void visitCatch(CatchTree clause, @Nullable Void unused) {
            int start = (int) positions.getStartPosition(unit, clause);
            if (isSilent(
                clause, text.substring(start, (int) positions.getEndPosition(unit, clause)))) {
              places.add(
                  unit.getSourceFile().getName() + ":" + unit.getLineMap().getLineNumber(start));
            }
            return super.visitCatch(clause, null);
          }
        }.scan(unit, null);
      }
    }
    return places;
  }

  private static boolean isSilent(CatchTree clause, String text) {
    var statements = clause.getBlock().getStatements();
    List<String> types = List.of(clause.getParameter().getType().toString().split(" \\| "));
    boolean rethrows = !statements.isEmpty() && statements.getLast() instanceof ThrowTree;
    boolean explained =
        (text.contains("// ") || text.contains("/* ")) && types.stream().noneMatch(BROAD::contains);
    return !(rethrows || usesException(clause) || explained || ENDS_OF_WAITS.containsAll(types));
  }

  private static boolean usesException(CatchTree clause) {
    boolean[] used = {false};
    new TreeScanner<@Nullable Void, @Nullable Void>() {
      @Override
      public @Nullable Void visitIdentifier(IdentifierTree name, @Nullable Void unused) {
        used[0] |= name.getName().contentEquals(clause.getParameter().getName());
        return null;
      }
    }.scan(clause.getBlock(), null);
    return used[0];
  }
}
