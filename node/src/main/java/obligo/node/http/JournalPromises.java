package obligo.node.http;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import obligo.language.Amendment;
import obligo.model.Topology;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import obligo.storage.ChangePromise;
import obligo.storage.ChangePromise.Holds;

/**
 * Before a change adds a state or changes a source, each journal that it concerns saves a {@link
 * ChangePromise}. So none goes on by the old rules once the change is made, even if it is cut off.
 */
record JournalPromises(Host host, Leaders leaders) {
  static final String PATH = "/v1/inquiries/promise";

  record Question(String node, boolean changesItsSource) {}

  /** No restatement that the journal has taken is in this epoch or a later one. */
  record Answer(long firstUnbegun) {}

  /**
   * By node, what must be held back. An added node has nothing yet, and a closed one gets no more.
   *
   * @param listed the nodes before the change
   * @param glance a node that is away in it makes this throw a {@link Problem}, before any is held
   */
  static Map<Integer, Holds> neededBy(
      Amendment change, Topology listed, Supplier<ClusterStatus> glance) {
    Map<Integer, Holds> needed = new HashMap<>();
    List<Integer> ofSources = change.details().sources().nodes();
    for (int node : listed.members("all").orElseThrow()) {
      if (ofSources.contains(node)) {
        needed.put(node, Holds.THE_SOURCE);
      } else if (!change.difference().states().isEmpty()) {
        needed.put(node, Holds.RESTATEMENTS);
      }
    }
    if (needed.isEmpty()) {
      return Map.of();
    }
    for (ClusterStatus.Node node : glance.get().nodes()) {
      int number = listed.number(node.name()).orElse(-1);
      if (node.closed()) {
        needed.remove(number);
      } else if (node.position() == null && needed.containsKey(number)) {
        throw unpromised(node.name());
      }
    }
    return new TreeMap<>(needed);
  }

  /** Gives the greatest {@link Answer}, or throws a {@link Problem} unless all have promised. */
  long collect(Map<Integer, Holds> needed, String token) {
    Map<Integer, Answer> answers =
        leaders.askEach(
            List.copyOf(needed.keySet()),
            node -> {
              var question =
                  new Question(host.cluster().nameOf(node), needed.get(node) == Holds.THE_SOURCE);
              return leaders.ask(node, PATH, question, token, Answer.class);
            });
    for (int node : needed.keySet()) {
      if (!answers.containsKey(node)) {
        throw unpromised(host.cluster().nameOf(node));
      }
    }
    return answers.values().stream().mapToLong(Answer::firstUnbegun).reduce(0, Math::max);
  }

  private static Problem unpromised(String node) {
    return Problem.unavailable(
        "nothing was changed: %s does not answer, and might go on as if the change had not been made"
            .formatted(node));
  }

  /** Only the node's leader answers, once its journal has the promise. */
  void give(Request request) throws IOException {
    Question question = Records.parse(request, Question.class);
    Holds holds = question.changesItsSource() ? Holds.THE_SOURCE : Holds.RESTATEMENTS;
    request.json(
        ReportJson.write(
            host.journal(Records.numberOf(host.cluster(), question.node()))
                .filter(JournalReplica::leading)
                .flatMap(journal -> journal.promise(holds))
                .map(Answer::new)
                .orElseThrow(
                    () ->
                        Problem.unavailable(
                            "this process can promise nothing for " + question.node()))));
  }
}
