package obligo.model;

import org.jspecify.annotations.Nullable;

/** Takes verdicts one by one, without an object for each: there are millions a second. */
@FunctionalInterface
public interface VerdictSink {
  /** The node and the index of an instance of {@code on epoch} or {@code on start}. */
  int NONE = -1;

  /**
   * Takes one verdict.
   *
   * @param rule the rule's place in the rule set that is in force at {@code epoch}
   */
  void accept(
      int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence);
}
