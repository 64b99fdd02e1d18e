package obligo.node.deployment;

import obligo.language.Rulebook;
import obligo.sources.SourceHistory;

/** The sources under the newest rules that a process has heard of. Any thread may call it. */
public final class KnownSources {
  private volatile SourceHistory history;

  KnownSources(SourceHistory atBirth) {
    history = atBirth;
  }

  public SourceHistory history() {
    return history;
  }

  /** Takes in a book, unless it has all of that one's versions. */
  public SourceHistory follow(Rulebook heard) {
    if (isNews(heard)) {
      synchronized (this) {
        history = isNews(heard) ? history.under(heard) : history;
      }
    }
    return history;
  }

  /** The control log has lost its records, so versions may have been undone. */
  public synchronized void forget() {
    history = history.atBirth();
  }

  private boolean isNews(Rulebook heard) {
    SourceHistory known = history;
    return !known.sources().isEmpty() && !known.rulebook().has(heard.version(), heard.id());
  }
}
