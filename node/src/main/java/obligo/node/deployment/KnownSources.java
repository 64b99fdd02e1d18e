package obligo.node.deployment;

import obligo.language.Rulebook;
import obligo.sources.settings.SourceHistory;

/** The sources under the newest rules that a process has heard of. Any thread may call it. */
public final class KnownSources {
  private volatile SourceHistory history;
  private volatile Rulebook newestRules;

  KnownSources(SourceHistory atBirth) {
    history = atBirth;
    newestRules = atBirth.rulebook();
  }

  /** Those rules, even if the cluster has no source. They may have been changed again since. */
  public Rulebook newestRules() {
    return newestRules;
  }

  public SourceHistory history() {
    return history;
  }

  /** Takes in a book, unless it has all of that one's versions. */
  public SourceHistory follow(Rulebook heard) {
    if (isNews(heard)) {
      synchronized (this) {
        if (isNews(heard)) {
          history = history.sources().isEmpty() ? history : history.under(heard);
          newestRules = heard;
        }
      }
    }
    return history;
  }

  /** The control log has lost its records, so versions may have been undone. */
  public synchronized void forget() {
    history = history.atBirth();
    newestRules = history.rulebook();
  }

  private boolean isNews(Rulebook heard) {
    return !newestRules.has(heard.version(), heard.id());
  }
}
