package obligo.language;

import java.util.List;
import java.util.stream.Collectors;
import obligo.model.BadInput;

/** Rules that do not compile. The message has one line for each diagnostic. */
public final class BadRules extends BadInput {
  private final transient List<Diagnostic> diagnostics;

  public BadRules(List<Diagnostic> diagnostics) {
    super(diagnostics.stream().map(Diagnostic::toString).collect(Collectors.joining("\n")));
    this.diagnostics = List.copyOf(diagnostics);
  }

  /** In the order of the files and their lines. */
  public List<Diagnostic> diagnostics() {
    return diagnostics;
  }
}
