package obligo.engine.durable.settler;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import obligo.engine.durable.rows.DurableContext;
import obligo.protocol.Lasting;

/** Finds out how far the members of a group have come. */
public final class RollCalls {
  static final long NO_LIMIT = Long.MAX_VALUE / 2;

  private record Call(Set<Integer> absent, long untilMs, Runnable whenOver) {}

  private final DurableContext context;
  private final Map<Integer, Long> reached = new HashMap<>();
  private final Set<Integer> asked = new HashSet<>();
  private final List<Call> calls = new ArrayList<>();
  private long nowMs;

  public RollCalls(DurableContext context) {
    this.context = context;
  }

  /** Once all have replied, or after so long, it gives an epoch that each has ended. */
  public void call(
      Collection<Integer> members, long patienceMs, Consumer<IntToLongFunction> taker) {
    calls.add(
        new Call(
            new HashSet<>(members),
            nowMs + patienceMs,
            () -> taker.accept(node -> reached.getOrDefault(node, -1L))));
    members.stream().filter(asked::add).forEach(this::ask);
  }

  public void noteReply(int member, long epoch) {
    asked.remove(member);
    reached.put(member, epoch);
    calls.forEach(call -> call.absent().remove(member));
    tick(nowMs);
  }

  public void tick(long timeMs) {
    nowMs = timeMs;
    if (calls.isEmpty()) {
      return;
    }
    List<Call> over =
        calls.stream().filter(call -> call.absent().isEmpty() || call.untilMs() <= nowMs).toList();
    calls.removeAll(over);
    over.forEach(call -> call.whenOver().run());
  }

  public void restarted(int node) {
    if (asked.contains(node)) {
      ask(node);
    }
  }

  private void ask(int member) {
    context.sender().accept(new Lasting.HowFar(), member);
  }
}
