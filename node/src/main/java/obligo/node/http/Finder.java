package obligo.node.http;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import obligo.engine.durable.owner.StoredSearch;
import obligo.engine.explain.InstanceExplainer;
import obligo.engine.explain.Search;
import obligo.formats.TimeRange;
import obligo.model.Epochs;
import obligo.node.deployment.Cluster;
import obligo.node.inquiry.EvidenceSearch;
import obligo.node.inquiry.Findings;
import obligo.node.inquiry.Inquiry;
import obligo.node.report.ReportJson;

/**
 * Answers {@code GET /v1/instances}: asks the journals for events, and the log and the state stores
 * for those that they lack. It then asks the log for their verdicts.
 */
final class Finder {
  private static final int AT_ONCE = 4;
  private static final long USUAL_LIMIT = 20;
  private static final long MAX_BYTES = 2 << 20;

  /** How far from a first hit the other events of the same matter are looked for. */
  private static final long NEAR_EPOCHS = 100;

  /** No partition or store is asked to go on once a search has taken this long. */
  private static final Duration TIME_TO_SEARCH = Duration.ofSeconds(8);

  /** {@code logged} has the verdicts that led to the event, if it was found in the log. */
  private record Found(int node, Search.Hit hit, List<Findings.Instance> logged) {}

  private static final Comparator<Found> OLDEST_FIRST =
      Comparator.<Found>comparingLong(each -> each.hit.epoch())
          .thenComparingInt(Found::node)
          .thenComparingInt(each -> each.hit.index());

  private final Cluster cluster;
  private final Leaders leaders;
  private final AnswerLimit finding =
      new AnswerLimit(AT_ONCE, Duration.ZERO, "too many searches are under way");

  Finder(Cluster cluster, Leaders leaders) {
    this.cluster = cluster;
    this.leaders = leaders;
  }

  void find(Request request) throws IOException {

    Errand errand =
        new Errand(
            new Query(request, "key", "node", "from", "to", "since", "until", "limit"), request);
    finding.json(request, () -> ReportJson.write(errand.run()));
  }

  /** One search. */
  private final class Errand {
    private final long beganNanos = System.nanoTime();
    private final Request request;
    private final String key;
    private final List<Integer> nodes;
    private final long from;
    private final long to;
    private final int limit;
    private final List<String> notes = new ArrayList<>();
    private final SortedSet<Found> newest = new TreeSet<>(OLDEST_FIRST);
    private final Map<Found, List<String>> openRules = new TreeMap<>(OLDEST_FIRST);
    private long bytes;
    private boolean hasMore;

    Errand(Query query, Request request) {
      this.request = request;
      key = query.text("key").orElseThrow(() -> Query.missing("key"));
      nodes =
          query
              .text("node")
              .map(names -> Arrays.stream(names.split(",", -1)).mapToInt(this::numberOf))
              .orElseGet(() -> cluster.seats().names().numbers())
              .distinct()
              .boxed()
              .toList();
      TimeRange times = query.times();
      var timetable = cluster.vocabulary().timetable();
      long first = Math.max(cluster.offset().firstEpoch(), times.firstEpoch(timetable));
      from = Math.max(first, query.number("from", 0, Epochs.MAX).orElse(0L));
      to =
          Math.clamp(
              times.lastEpoch(timetable), 0L, query.number("to", 0, Epochs.MAX).orElse(Epochs.MAX));
      limit = query.number("limit", 1, Records.MOST_HITS).orElse(USUAL_LIMIT).intValue();
    }

    Findings run() {
      Map<Integer, Search.Result> results = search(nodes, _ -> to, from);
      searchNearTheNewest(results);
      noteWhatIsLeft(results);
      searchTheLog();
      searchTheStores(
          where(results, result -> result.leftThrough() >= 0 || result.firstKept() > from));
      if (hasMore) {
        notes.add("There are more events; these are the newest " + newest.size() + ".");
      }
      return new Findings(key, withInstances(List.copyOf(newest)), notes);
    }

    /** A busy node gets less far back than a quiet one, whose hit then says where to look. */
    private void searchNearTheNewest(Map<Integer, Search.Result> results) {
      if (newest.isEmpty() || newest.size() >= limit) {
        return;
      }
      long epoch = newest.getLast().hit.epoch();
      long first = Math.max(from, epoch - NEAR_EPOCHS);
      search(
          where(results, result -> result.leftThrough() >= first),
          node -> Math.min(leftThrough(results, node), epoch + NEAR_EPOCHS),
          first);
    }

    /** The log may have an event that its journal has trimmed or lost, or had no time to find. */
    private void searchTheLog() {
      long first = firstOfInterest();
      Map<Integer, List<String>> byHub =
          nodes.stream()
              .collect(
                  groupingBy(
                      cluster.layout()::hubOf, TreeMap::new, mapping(cluster::nameOf, toList())));
      Map<Integer, Boolean> finished =
          leaders.askEach(
              List.copyOf(byHub.keySet()),
              hub -> searchPartition(hub, byHub.getOrDefault(hub, List.of()), first));
      for (int hub : byHub.keySet()) {
        if (!finished.containsKey(hub)) {
          notes.add("No answer came from " + cluster.nameOf(hub) + " of the verdict log.");
        } else if (!finished.get(hub)) {
          notes.add(
              "The search of %s of the verdict log ran out of time. Try again, or give fewer epochs to search."
                  .formatted(cluster.nameOf(hub)));
        }
      }
    }

    /** Gives whether all was searched. A partition serves others between two of these inquiries. */
    private Optional<Boolean> searchPartition(int hub, List<String> names, long first) {
      long unread = Long.MAX_VALUE;
      do {
        // One more than the limit shows that there are more.
        var inquiry = new Inquiry.Evidence(names, key, first, to, limit + 1, unread);
        Optional<EvidenceSearch.Result> result =
            leaders.ask(
                hub, Inquiry.Evidence.PATH, inquiry, request.token(), EvidenceSearch.Result.class);
        if (result.isEmpty()) {
          return Optional.empty();
        }
        unread = keepLogged(result.get());
      } while (unread > 0 && System.nanoTime() - beganNanos < TIME_TO_SEARCH.toNanos());
      return Optional.of(unread == 0);
    }

    /** Once there are enough events, older ones would not be shown. */
    private long firstOfInterest() {
      return newest.size() < limit ? from : newest.getFirst().hit.epoch();
    }

    private void searchTheStores(List<Integer> owners) {
      long first = firstOfInterest();
      Map<Integer, Long> leftFrom = leaders.askEach(owners, node -> searchStore(node, first));
      List<Integer> silent = owners.stream().filter(node -> !leftFrom.containsKey(node)).toList();
      List<Integer> cut =
          owners.stream().filter(node -> leftFrom.getOrDefault(node, -1L) >= 0).toList();
      if (!silent.isEmpty()) {
        notes.add("No answer came about the open instances of " + names(silent) + ".");
      }
      if (!cut.isEmpty()) {
        long left = leftFrom.values().stream().filter(epoch -> epoch >= 0).reduce(to, Math::min);
        notes.add(
            "The search of open instances stopped early at %s. To go on, search the epochs from %d."
                .formatted(names(cut), left));
      }
    }

    /** Gives the first epoch that is left, or -1. */
    private Optional<Long> searchStore(int node, long first) {
      var done = new StoredSearch.Result(List.of(), first, 0);
      do {
        var inquiry =
            new Inquiry.Open(
                cluster.nameOf(node), key, done.leftFrom(), done.leftEntry(), to, limit + 1);
        Optional<StoredSearch.Result> result =
            leaders.ask(
                node, Inquiry.Open.PATH, inquiry, request.token(), StoredSearch.Result.class);
        if (result.isEmpty()) {
          return Optional.empty();
        }
        done = result.get();
        done.open().forEach(open -> keepOpen(node, open));
      } while (done.leftFrom() >= 0 && System.nanoTime() - beganNanos < TIME_TO_SEARCH.toNanos());
      return Optional.of(done.leftFrom());
    }

    private synchronized void keepOpen(int node, StoredSearch.Open open) {
      var found = new Found(node, open.hit(), List.of());
      openRules.put(found, open.rules());
      keep(found);
      openRules.keySet().retainAll(newest);
    }

    private Map<Integer, Search.Result> search(
        List<Integer> asked, Function<Integer, Long> last, long first) {
      return new TreeMap<>(
          leaders.askEach(
              asked,
              node -> {
                var inquiry =
                    new Inquiry.Key(cluster.nameOf(node), key, first, last.apply(node), limit);
                return leaders
                    .ask(node, Inquiry.Key.PATH, inquiry, request.token(), Search.Result.class)
                    .map(result -> keepNewest(node, result));
              }));
    }

    /** Takes the hits out of a result as it comes, so that those of all nodes are never held. */
    private synchronized Search.Result keepNewest(int node, Search.Result result) {
      result.hits().forEach(hit -> keep(new Found(node, hit, List.of())));
      return new Search.Result(
          result.firstKept(), result.leftThrough(), List.of(), result.leavesUnsealed());
    }

    private long keepLogged(EvidenceSearch.Result result) {
      for (Findings.Event each : result.events()) {
        var hit = new Search.Hit(each.epoch(), each.index(), each.event());
        keep(new Found(numberOf(each.node()), hit, each.instances()));
      }
      return result.unread();
    }

    private synchronized void keep(Found found) {
      bytes += newest.add(found) ? found.hit.bytes() : 0;
      while (newest.size() > limit || (bytes > MAX_BYTES && newest.size() > 1)) {
        bytes -= newest.removeFirst().hit.bytes();
        hasMore = true;
      }
    }

    private List<Findings.Event> withInstances(List<Found> found) {
      Map<Found, Findings.Event> answers = leaders.askEach(found, this::instancesOf);
      if (answers.size() < found.size()) {
        notes.add("The verdict log did not answer, so some events lack their instances.");
      }
      return found.stream()
          .map(
              each ->
                  answers
                      .getOrDefault(each, bare(each))
                      .knowing(each.logged)
                      .withOpen(openRules.getOrDefault(each, List.of())))
          .toList();
    }

    private Optional<Findings.Event> instancesOf(Found found) {
      return leaders.ask(
          cluster.layout().hubOf(found.node),
          Inquiry.Instances.PATH,
          new Inquiry.Instances(cluster.nameOf(found.node), found.hit),
          request.token(),
          Findings.Event.class);
    }

    private Findings.Event bare(Found found) {
      Search.Hit hit = found.hit;
      return new Findings.Event(
          cluster.nameOf(found.node),
          hit.epoch(),
          cluster.vocabulary().timeOf(hit.epoch()),
          hit.index(),
          hit.event(),
          found.logged);
    }

    private void noteWhatIsLeft(Map<Integer, Search.Result> results) {
      List<Integer> silent = nodes.stream().filter(node -> !results.containsKey(node)).toList();
      List<Integer> cut = where(results, result -> result.leftThrough() >= 0);
      List<Integer> purged = where(results, result -> result.firstKept() > from);
      if (!silent.isEmpty()) {
        notes.add("No answer came from " + names(silent) + ".");
      }
      if (!cut.isEmpty()) {
        long left = cut.stream().mapToLong(node -> leftThrough(results, node)).max().orElseThrow();
        notes.add(
            "The search stopped early at %s. To go on, search the epochs up to %s."
                .formatted(names(cut), withItsTime(left)));
      }
      List<Integer> unsealed = where(results, Search.Result::leavesUnsealed);
      if (!unsealed.isEmpty()) {
        notes.add(
            "Events that are saved but not yet sealed were not searched at "
                + names(unsealed)
                + ".");
      }
      if (!purged.isEmpty()) {
        long kept = results.values().stream().mapToLong(Search.Result::firstKept).max().orElse(0);
        notes.add(
            "The journal's retention has passed for epochs before %s at %s."
                .formatted(withItsTime(kept), names(purged)));
      }
    }

    private String withItsTime(long epoch) {
      String time = cluster.vocabulary().timeOf(epoch);
      return epoch + (time == null ? "" : " (" + time + ")");
    }

    private int numberOf(String node) {
      return Records.numberOf(cluster, node);
    }

    private String names(List<Integer> numbers) {
      return InstanceExplainer.listed(numbers.stream().map(cluster::nameOf).toList());
    }
  }

  private static long leftThrough(Map<Integer, Search.Result> results, int node) {
    return Optional.ofNullable(results.get(node)).orElseThrow().leftThrough();
  }

  private static List<Integer> where(
      Map<Integer, Search.Result> results, Predicate<Search.Result> so) {
    return results.entrySet().stream()
        .filter(entry -> so.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
