package obligo.language;

/** One mistake in a rule file. Lines and columns count from 1. */
public record Diagnostic(String file, int line, int column, String message) {
  @Override
  public String toString() {
    return file + ":" + line + ":" + column + ": " + message;
  }
}
