package obligo.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** {@code ./obligo completion}. */
@Command(
    name = "completion",
    description = "Print a completion script for bash and zsh.",
    footer = {"", "Example:", "  source <(./obligo completion)"})
public final class CompletionCommand implements Subcommand {
  @Override
  public Integer call() {
    System.out.println(AutoComplete.bash("obligo", Obligo.commandLine()));
    return 0;
  }
}
