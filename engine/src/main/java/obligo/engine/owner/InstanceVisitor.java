package obligo.engine.owner;

/** Takes an instance, by its entry among those of its epoch in the pending set, and its rule. */
@FunctionalInterface
public interface InstanceVisitor {
  void visit(long epoch, int entry, int rule);
}
