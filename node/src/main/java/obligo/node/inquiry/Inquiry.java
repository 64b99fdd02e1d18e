package obligo.node.inquiry;

import java.util.List;
import obligo.engine.explain.Lookup;
import obligo.engine.explain.Search;
import obligo.model.BadInput;

/** What one process posts to another about a node. */
public sealed interface Inquiry {
  String node();

  /** For the event at one place in the journal. The answer is a {@link Search.Result}. */
  record Event(String node, long epoch, int index) implements Inquiry {
    public static final String PATH = "/v1/inquiries/event";
  }

  /** For the newest events that have a value. The answer is a {@link Search.Result}. */
  record Key(String node, String key, long from, long to, int limit) implements Inquiry {
    public static final String PATH = "/v1/inquiries/key";
  }

  /**
   * For the answers to obligations, as a {@link obligo.engine.explain.JournalAnswer}. Both count
   * epochs from the first, as monitors do.
   */
  record Matches(String node, List<Lookup> lookups, long from, long to) implements Inquiry {
    public static final String PATH = "/v1/inquiries/matches";
  }

  /**
   * For the late events that lookups have missed. The answer is a {@link LateSearch.Result}.
   *
   * @param index of the instance's trigger in {@code epoch}, if that is at this node, or else -1
   */
  record Late(String node, List<Lookup> lookups, long epoch, int index) implements Inquiry {
    public static final String PATH = "/v1/inquiries/late";
  }

  /**
   * To the node's monitor, for an instance's row in its state store. The answer is a {@link
   * obligo.engine.explain.Recollection}.
   */
  record Stored(String node, String rule, long epoch, int index) implements Inquiry {
    public static final String PATH = "/v1/inquiries/stored";
  }

  /**
   * For the stored instances whose triggers have a value. The answer is a {@link
   * obligo.engine.durable.owner.StoredSearch.Result}.
   */
  record Open(String node, String key, long from, int entry, long to, int limit)
      implements Inquiry {
    public static final String PATH = "/v1/inquiries/open";
  }

  /**
   * To the node's partition, for what an event triggers. The answer is a {@link Findings.Event}.
   */
  record Instances(String node, Search.Hit hit) implements Inquiry {
    public static final String PATH = "/v1/inquiries/instances";
  }

  /**
   * To a partition, for its broken and undecided verdicts of some epochs. The answer is {@link
   * Failures}.
   *
   * @param rule the only one whose instances are listed, unless this is empty
   * @param byLog whether earlier instances count too, if they were logged after the first verdict
   *     of {@code from} or later
   * @param before only instances before this place are listed
   */
  record Unmet(
      int partition,
      String rule,
      long from,
      long to,
      boolean byLog,
      int limit,
      Failures.Place before) {
    public static final String PATH = "/v1/inquiries/unmet";
  }

  /** To a partition, for its {@link obligo.node.watch.RuleCounts}. */
  record Counts(int partition) {
    public static final String PATH = "/v1/inquiries/counts";
  }

  /**
   * To the partition of some nodes, for the verdicts whose evidence has a value. The answer is an
   * {@link EvidenceSearch.Result}.
   *
   * @param before the number of the verdict from which to search back
   */
  record Evidence(List<String> nodes, String key, long from, long to, int limit, long before)
      implements Inquiry {
    public static final String PATH = "/v1/inquiries/evidence";

    @Override
    public String node() {
      return nodes.stream().findFirst().orElseThrow(() -> new BadInput("name at least one node"));
    }
  }
}
