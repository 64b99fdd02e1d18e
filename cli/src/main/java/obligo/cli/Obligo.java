package obligo.cli;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import obligo.formats.InertOutput;
import obligo.language.BadRules;
import obligo.model.BadInput;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The program: finds the commands, runs one, and turns its failure into a line and a status. */
@Command(name = "obligo", description = "A decentralised monitor for global temporal rules.")
public final class Obligo {
  private static final String[] FOOTER = {
    "",
    "Examples:",
    "  ./obligo demo",
    "  ./obligo check examples/response",
    "  ./obligo up examples/response --data /tmp/obligo",
    "  ./obligo verdicts --data /tmp/obligo --follow",
    "  source <(./obligo completion)",
    "",
    "Exit status: 0 done (whatever the verdicts), 2 bad input, 1 anything else."
  };

  @CommandLine.Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @CommandLine.Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  @CommandLine.Spec CommandSpec spec = CommandSpec.create();

  private Obligo() {}

  /** Released commands could choose between two cores. */
  @CommandLine.Option(names = "--core", hidden = true, scope = ScopeType.INHERIT)
  void requireTheCore(String core) {
    if (!core.equalsIgnoreCase("new")) {
      throw new ParameterException(
          spec.commandLine(), "there is only one core now, so leave out --core");
    }
  }

  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          explain(failure, new PrintWriter(System.err, true, StandardCharsets.UTF_8));
          System.exit(ExitCode.SOFTWARE);
        });
    System.exit(run(new FileOutputStream(FileDescriptor.out), arguments));
  }

  /**
   * Makes that stream the standard output, in UTF-8 whatever the locale, and returns the status.
   */
  static int run(OutputStream results, String... arguments) {
    System.setErr(InertOutput.over(System.err));
    var output = new StandardOutput(results);
    System.setOut(InertOutput.over(new BufferedOutputStream(output)));
    int status = commandLine(neededFor(arguments)).execute(arguments);
    System.out.flush();
    Optional<IOException> loss = output.loss();
    loss.ifPresent(
        cause -> System.err.println("obligo: cannot write the results: " + describe(cause)));
    return loss.isPresent() && status == ExitCode.OK ? ExitCode.SOFTWARE : status;
  }

  /** Every command, ready to execute. */
  public static CommandLine commandLine() {
    return commandLine(neededFor());
  }

  /** To describe every command to picocli takes longer than most commands do. */
  private static List<ServiceLoader.Provider<Subcommand>> neededFor(String... arguments) {
    List<ServiceLoader.Provider<Subcommand>> all =
        ServiceLoader.load(Subcommand.class).stream().toList();
    String name = arguments.length == 0 || arguments[0].equals("completion") ? "" : arguments[0];
    List<ServiceLoader.Provider<Subcommand>> named =
        all.stream()
            .filter(it -> it.type().getAnnotation(Command.class).name().equals(name))
            .toList();
    return named.isEmpty() ? all : named;
  }

  private static CommandLine commandLine(List<ServiceLoader.Provider<Subcommand>> commands) {
    var line = new CommandLine(new Obligo());
    commands.stream()
        .sorted(Comparator.comparing(command -> !isForOperators(command.type())))
        .forEach(command -> line.addSubcommand(command.get()));
    line.getCommandSpec().version("obligo " + version()).usageMessage().footer(FOOTER);
    return line.setCaseInsensitiveEnumValuesAllowed(true)
        .setColorScheme(Help.defaultColorScheme(Help.Ansi.OFF))
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((misuse, _) -> explainMisuse(misuse))
        .setExecutionExceptionHandler((failure, command, _) -> explain(failure, command.getErr()));
  }

  /** These come first in the help, whatever the order of the class path. */
  private static boolean isForOperators(Class<?> command) {
    return command.getPackageName().startsWith(Obligo.class.getPackageName());
  }

  private static String version() {
    return Objects.toString(Obligo.class.getPackage().getImplementationVersion(), "unpackaged");
  }

  private static int explainMisuse(ParameterException misuse) {
    CommandLine command = misuse.getCommandLine();
    var err = command.getErr();
    err.println("obligo: " + misuse.getMessage());
    boolean suggested = UnmatchedArgumentException.printSuggestions(misuse, err);
    if (command.getParent() == null && !suggested) {
      command.usage(err);
    } else {
      err.println("See ./" + command.getCommandSpec().qualifiedName() + " --help");
    }
    return ExitCode.USAGE;
  }

  private static int explain(Throwable thrown, PrintWriter err) {
    Throwable failure = thrown;
    while (failure.getCause() != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      failure = failure.getCause();
    }
    err.println(
        switch (failure) {
          case BadRules rules -> rules.getMessage();
          case BadInput input -> "obligo: " + input.getMessage();
          case UncheckedIOException io when io.getCause() instanceof FileSystemException file ->
              "obligo: " + describe(file);
          default -> "obligo: " + describe(failure);
        });
    // A stack trace shows where a defect is. It is off because it buries the message: turn it on to
    // report a bug. There is no gain to measure, and no journal entry.
    if (System.getenv("OBLIGO_DEBUG") != null) {
      thrown.printStackTrace(err);
    }
    err.flush();
    return failure instanceof BadInput ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  /** The message of a file system's failure is often a bare path, which says nothing by itself. */
  private static String describe(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> "no permission for " + denied.getFile();
      case FileAlreadyExistsException exists -> exists.getFile() + " is in the way";
      case OutOfMemoryError _ -> "out of memory; give it more with OBLIGO_JAVA_OPTS=-Xmx8g";
      default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
    };
  }
}
