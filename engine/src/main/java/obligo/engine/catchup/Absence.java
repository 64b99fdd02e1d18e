package obligo.engine.catchup;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.engine.owner.Awaited;
import obligo.model.Epochs;
import obligo.planner.Need;
import obligo.planner.Values;
import obligo.protocol.Obligations;
import obligo.protocol.Question;

/**
 * Why an instance is stuck: it awaits only these sources, and none has told it anything new lately.
 *
 * @param probe serves to ask how far a source has come
 */
record Absence(Set<Source> sources, Probe probe) {
  /** For an instance that awaits these obligations, of which there must be one. */
  static Absence of(List<Awaited> awaited) {
    Set<Source> sources = new LinkedHashSet<>();
    for (Awaited each : awaited) {
      each.nodes().stream().forEach(node -> sources.add(new Source(each.participant(), node)));
    }
    Awaited last = awaited.getLast();
    return new Absence(sources, Probe.of(last.batch().obligations(), last.row()));
  }

  /** The greatest epoch that any of its sources has there, or -1. */
  long furthestIn(Map<Source, Long> epochs) {
    return sources.stream().mapToLong(each -> epochs.getOrDefault(each, -1L)).max().orElse(-1);
  }

  /** A node, and the participant that answers for it: itself or a hub. */
  record Source(int participant, int node) {}

  /** One of the instance's obligations, without its window and place. */
  record Probe(Question question, long keyHigh, long keyLow, Values arguments) {
    static Probe of(Obligations batch, int row) {
      return new Probe(
          batch.questions().get(batch.question(row)),
          batch.keyHigh(row),
          batch.keyLow(row),
          batch.arguments(row));
    }

    /** A batch whose answers tell how far the node is, from this epoch on. */
    Obligations onFrom(int node, long from) {
      var batch = new Obligations(new int[] {node});
      addTo(batch, node, from);
      return batch;
    }

    /** Adds a row that does the same in any batch. Nothing has its key. */
    void addTo(Obligations batch, int node, long from) {
      // An obligation that needs any one match is told of silence only at its end.
      Need need = question.need() == Need.ANY ? Need.EPOCHS : question.need();
      int number = batch.number(new Question(question.query(), need));
      int row = batch.add(number, ~keyHigh, keyLow, arguments, from, Epochs.FOREVER);
      if (batch.isMixed()) {
        batch.setPlace(row, new int[] {node});
      }
      batch.setOverdue();
    }
  }
}
