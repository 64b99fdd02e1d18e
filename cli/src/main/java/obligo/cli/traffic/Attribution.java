package obligo.cli.traffic;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import obligo.cli.traffic.TrafficCounts.Charge;
import obligo.cli.traffic.TrafficCounts.Request;
import obligo.monitor.explain.JoinSummary;
import obligo.monitor.metrics.TrafficListener.Content;
import obligo.monitor.plan.Template;

/**
 * Says which joins the bits of messages were spent on. Only an owner knows the join of an
 * obligation, while routers and settlers know its template or its index. So the bits of a template
 * or an index are divided among the joins that use it, by how much each does.
 */
final class Attribution {
  private final Map<Integer, JoinSummary> joins;
  private final Map<Charge, Map<JoinSummary, Double>> weights = new HashMap<>();

  /** Takes the joins by their ids. */
  Attribution(Map<Integer, JoinSummary> joins) {
    this.joins = joins;
  }

  /** Notes how much each join has used its templates and indexes. */
  void weigh(TrafficCounts counts) {
    counts.obligations.forEach(
        (request, count) -> {
          Template template = request.template();
          double sent = (double) count;
          add(new Charge(Content.OBLIGATION, template, false), request, sent);
          if (request.toHub()) {
            add(new Charge(Content.OBLIGATION, template, true), request, sent * request.nodes());
          }
          // An answer may bring only a status, so a join with no matches still gets a little.
          addFromBoth(Content.ANSWER, template, request, sent / 1000);
          for (int slot = 0; slot < template.selectors() && request.toHub(); slot++) {
            addFromBoth(Content.FEED, template.selector(slot).index(), request, sent);
          }
        });
    counts.matches.forEach(
        (request, count) ->
            addFromBoth(Content.ANSWER, request.template(), request, (double) count));
  }

  /** The bytes of each join. Bits whose subject no join has used are left out. */
  Map<JoinSummary, Double> bytesOf(TrafficCounts counts) {
    Map<JoinSummary, Double> bytes = new LinkedHashMap<>();
    counts.bits.forEach(
        (charge, bits) -> {
          Map<JoinSummary, Double> sharers = weights.getOrDefault(charge, Map.of());
          double total = sharers.values().stream().mapToDouble(Double::doubleValue).sum();
          sharers.forEach(
              (join, weight) -> bytes.merge(join, bits * weight / total / Byte.SIZE, Double::sum));
        });
    return bytes;
  }

  JoinSummary joinOf(Request request) {
    return requireNonNull(joins.get(request.join().id()));
  }

  private void addFromBoth(Content content, Object subject, Request request, double weight) {
    add(new Charge(content, subject, false), request, weight);
    add(new Charge(content, subject, true), request, weight);
  }

  private void add(Charge charge, Request request, double weight) {
    weights
        .computeIfAbsent(charge, _ -> new LinkedHashMap<>())
        .merge(joinOf(request), weight, Double::sum);
  }
}
