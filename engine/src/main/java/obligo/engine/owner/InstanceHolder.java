package obligo.engine.owner;

import java.util.List;
import java.util.function.Consumer;

/** A slab or a job, as the {@link InstanceRoom} sees it. It frees its heap only as a whole. */
public interface InstanceHolder {
  /** Takes an open instance's rule, and how many of the kept matches it reads. */
  interface Visitor {
    void visit(int rule, int matches);
  }

  long startedMs();

  int version();

  int open();

  /** The heap that it takes with its triggers and answers, by estimate. */
  long bytes();

  /** How many instances it has had. They are numbered from 0. */
  int size();

  /** Gives the visitor an instance if that is open, with any that are judged together with it. */
  void visitIfOpen(int instance, Visitor visitor);

  default void forEachOpen(Visitor visitor) {
    for (int instance = 0; instance < size(); instance++) {
      visitIfOpen(instance, visitor);
    }
  }

  /**
   * When to look again for instances to park, if it looks now. The pauses grow with its age, so
   * that one whose instances must wait is walked only a few times.
   */
  default long nextWalkMs(long nowMs) {
    return nowMs + (nowMs - startedMs()) / 4;
  }

  /** What one of its open instances awaits, as a sample of them all. */
  List<Awaited> awaitedByOne();

  /** For an audit. */
  void visit(InstanceVisitor visitor);

  /** Gives up all its open instances for this state, and forgets their answers. */
  void evict(InstanceState next, Consumer<OpenInstance> taker);
}
