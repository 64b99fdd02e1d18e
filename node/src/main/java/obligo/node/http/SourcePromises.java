package obligo.node.http;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import obligo.node.host.Host;
import obligo.node.report.ReportJson;
import obligo.sources.batches.PassedOverTypes;

/**
 * Before a change is made whose rules need added events, each source that they read promises to
 * pass none of those over any more, and says how far it has done so.
 */
record SourcePromises(Host host, Leaders leaders) {
  static final String PATH = "/v1/inquiries/passed-over";

  /** {@code types} is how many events the change leaves declared. */
  record Question(String node, int types) {}

  /** See {@link PassedOverTypes}. */
  record Promise(Map<Integer, Long> lastPassedOver) {
    long lastEpochWithout(String type) {
      return PassedOverTypes.lastEpochOf(type, lastPassedOver);
    }
  }

  /** By node. It throws a {@link Problem} unless all of them have promised. */
  Map<Integer, Promise> collect(List<Integer> nodes, int types, String token) {
    Map<Integer, Promise> promises =
        leaders.askEach(
            nodes,
            node ->
                leaders.ask(
                    node,
                    PATH,
                    new Question(host.cluster().nameOf(node), types),
                    token,
                    Promise.class));
    for (int node : nodes) {
      if (!promises.containsKey(node)) {
        throw Problem.unavailable(
            "nothing was changed: the source of %s has not said that it will save the added events"
                .formatted(host.cluster().nameOf(node)));
      }
    }
    return promises;
  }

  /** Only the node's leader answers, once its journal has the promise. */
  void give(Request request) throws IOException {
    Question question = Records.parse(request, Question.class);
    String name = question.node();
    request.json(
        ReportJson.write(
            host.refusals()
                .ledHere(Records.numberOf(host.cluster(), name))
                .flatMap(source -> source.expectTypes(question.types()))
                .map(Promise::new)
                .orElseThrow(
                    () -> Problem.unavailable("this process leads no source of " + name))));
  }
}
