package obligo.testbed.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.cli.Obligo;

/** Runs a build's commands as real processes, and ends them all when it is closed. */
final class Commands implements AutoCloseable {
  static final String THIS_BUILD = System.getProperty("java.class.path");

  private final Path scratch;
  private final String classPath;
  private final List<Process> started = new ArrayList<>();

  Commands(Path scratch) {
    this(scratch, THIS_BUILD);
  }

  Commands(Path scratch, String classPath) {
    this.scratch = scratch;
    this.classPath = classPath;
  }

  /** Returns once every process serves. */
  Process up(Path rules, Path data, String... options) throws IOException, InterruptedException {
    List<String> command = obligo("up", rules, "--data", data);
    command.addAll(List.of(options));
    Process up = spawn(command);
    while (!Files.exists(data.resolve("processes.json"))) {
      assertThat(up.isAlive()).as(errors()).isTrue();
      Thread.sleep(50);
    }
    return up;
  }

  /** Returns the output of a command that must succeed. */
  List<String> run(Object... arguments) throws IOException, InterruptedException {
    assertThat(spawn(obligo(arguments)).waitFor()).as(errors()).isZero();
    return Files.readAllLines(scratch.resolve("out-" + (started.size() - 1)));
  }

  /** Returns the complaint of a command that must end as for bad input. */
  String refusal(Object... arguments) throws IOException, InterruptedException {
    int before = started.isEmpty() ? 0 : errors().length();
    assertThat(spawn(obligo(arguments)).waitFor()).as(errors()).isEqualTo(2);
    return errors().substring(before);
  }

  Process start(Object... arguments) throws IOException {
    return spawn(obligo(arguments));
  }

  Process spawn(List<String> command) throws IOException {
    // Whatever is private must be so by the program's own doing.
    List<String> careless = new ArrayList<>(List.of("sh", "-c", "umask 0 && exec \"$@\"", "sh"));
    careless.addAll(command);
    started.add(
        new ProcessBuilder(careless)
            .redirectOutput(scratch.resolve("out-" + started.size()).toFile())
            .redirectError(ProcessBuilder.Redirect.appendTo(scratch.resolve("errors").toFile()))
            .start());
    return started.getLast();
  }

  @Override
  public void close() {
    started.forEach(Commands::kill);
  }

  static void kill(Process process) {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
    children.forEach(child -> child.onExit().join());
  }

  private String errors() throws IOException {
    return Files.readString(scratch.resolve("errors"));
  }

  private List<String> obligo(Object... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of("-cp", classPath, Obligo.class.getName()));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    return command;
  }
}
