package obligo.engine.global;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/**
 * The obligations about one place of the rules that were opened together. It keeps no matches: each
 * goes straight to the slots that read its obligation.
 */
final class StandingBatch implements Peers.Listener {
  /** Slots that ask the same share one obligation. */
  record Subject(Question question, long keyHigh, long keyLow, Values arguments) {}

  private final Obligations obligations;
  private final Map<Subject, Integer> numbers = new HashMap<>();
  private final List<List<SlotReader>> rows = new ArrayList<>();
  private Coverage coverage = Coverage.NOTHING;
  private Peers.@Nullable Inquiry inquiry;
  private int readers;

  StandingBatch(List<Integer> nodes) {
    obligations = new Obligations(nodes.stream().mapToInt(node -> node).toArray());
  }

  /** Returns what takes the reader off again. It is an error to add one after {@link #ask}. */
  Runnable add(Subject subject, long from, long to, SlotReader reader) {
    int row = numbers.computeIfAbsent(subject, _ -> rows.size());
    if (row == rows.size()) {
      int question = obligations.number(subject.question());
      obligations.add(question, subject.keyHigh(), subject.keyLow(), subject.arguments(), from, to);
      rows.add(new ArrayList<>());
    }
    obligations.widen(row, from, to);
    rows.get(row).add(reader);
    readers++;
    return () -> {
      rows.get(row).remove(reader);
      if (--readers == 0 && inquiry != null) {
        inquiry.cancel();
      }
    };
  }

  void ask(Peers peers, int hub) {
    if (readers > 0) {
      inquiry = peers.ask(hub, obligations, this);
    }
  }

  int[] nodes() {
    return obligations.nodes();
  }

  Coverage coverage() {
    return coverage;
  }

  @Override
  public void answered(Answers answers) {
    Matches matches = answers.matches();
    for (int i = 0; i < matches.size(); i++) {
      for (SlotReader reader : rows.get(matches.obligation(i))) {
        reader.take(matches, i);
      }
    }
    coverage = answers.coverage();
    rows.forEach(row -> row.forEach(reader -> reader.take(answers.gaps())));
  }

  @Override
  public void voided() {
    throw new IllegalStateException("A hub asks only its own router, which is never lost alone");
  }
}
