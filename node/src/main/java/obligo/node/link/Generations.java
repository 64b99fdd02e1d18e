package obligo.node.link;

/**
 * Which generation of each process holds its seats. A machine that was replaced may wake up, and if
 * it were heard beside its successor, their groups could have two majorities.
 */
public interface Generations {
  /** The only generation of a process that is heard. It may rise at any time. */
  int of(String process);

  /** A peer knows of this later generation of our own process. */
  void replacedBy(int generation);
}
