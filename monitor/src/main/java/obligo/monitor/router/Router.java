package obligo.monitor.router;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import obligo.model.Layout;
import obligo.monitor.Tuning;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.Gaps;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Template;
import obligo.monitor.protocol.Session;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/** A hub's router. See the package for what it is for. */
public final class Router {
  /** Watermarks are merged at most this often. */
  private static final int MERGE_EVERY_MS = 10;

  /** However late an obligation comes, its nodes get this long before they count as late. */
  private static final int ROUND_TRIP_MS = 90;

  private record Partition(Index index, int number) {}

  private record Deadline(long tick, long originMs) {}

  private final Layout layout;
  private final Tuning tuning;
  private final FlushPolicy policy;
  private final GapTable gaps;
  private final IntFunction<Session> sessions;
  private final Consumer<IncomingObligation> subformulas;
  private final NodeSet[] singletons;
  private final @Nullable NodeLink[] byNode;
  private final List<NodeLink> links = new ArrayList<>();
  private final SortedMap<Integer, AskerLink> askers = new TreeMap<>();
  private final Map<Partition, RendezvousPlanner> planners = new LinkedHashMap<>();
  private final List<Deadline> deadlines = new ArrayList<>();
  private final List<Rendezvous> chosen = new ArrayList<>();

  private WatermarkMerger.Merged merged;
  private long tick;
  private long requiredTick;
  private long mergedMs = Long.MIN_VALUE / 2;
  private long mergeAtMs = Long.MAX_VALUE;
  private long reviewAtMs = Long.MIN_VALUE;
  private long work;

  /**
   * Makes one that has been asked nothing.
   *
   * @param subformulas takes the formulas that read a group, and answers them itself
   */
  public Router(
      Layout layout,
      Plans plans,
      Tuning tuning,
      FlushPolicy policy,
      GapTable gaps,
      IntFunction<Session> sessions,
      Consumer<IncomingObligation> subformulas) {
    this.layout = layout;
    this.tuning = tuning;
    this.policy = policy;
    this.gaps = gaps;
    this.sessions = sessions;
    this.subformulas = subformulas;
    singletons = plans.singletons(layout.nodes());
    byNode = new NodeLink[layout.nodes()];
    merged = new WatermarkMerger.Merged(Watermarks.NONE, -1, new long[layout.nodes()]);
  }

  /** The handler for a session that has begun, or begun again. */
  public ObligationHandler handlerFor(Session session) {
    var link = new AskerLink(this, session, policy);
    askers.put(session.peer(), link);
    return link;
  }

  /** The session with this participant has started afresh. */
  public void restarted(int peer) {
    NodeLink link = peer < byNode.length ? byNode[peer] : null;
    if (link != null) {
      link.restarted();
      planners.values().forEach(planner -> planner.restarted(peer));
    }
  }

  /**
   * A running count: half a unit for an obligation, and a little for each watermark that it merges.
   */
  public long work() {
    return work / 2;
  }

  /**
   * Does what is due, and returns when to call again.
   *
   * @param flushAtMs when the next packet will leave, which should take fresh watermarks along
   */
  public long step(long flushAtMs) {
    long nowMs = policy.nowMs();
    if (nowMs >= reviewAtMs) {
      reviewAtMs = nowMs + (long) RendezvousPlanner.WINDOW_EPOCHS * policy.epochMs();
      planners.values().forEach(planner -> planner.review(merged.watermarks().epoch()));
      links.forEach(NodeLink::review);
      mergeBy(nowMs);
    }
    if (nowMs >= mergeAtMs
        || (flushAtMs <= nowMs && mergeAtMs != Long.MAX_VALUE && nowMs > mergedMs + 2)) {
      merge(nowMs);
    }
    return links.isEmpty() ? mergeAtMs : Math.min(mergeAtMs, reviewAtMs);
  }

  WatermarkMerger.Merged merged() {
    return merged;
  }

  Map<Integer, Gaps> gaps() {
    return gaps.all();
  }

  /** Takes the obligations of one message, and returns its tick. */
  long admit(List<IncomingObligation> obligations) {
    if (obligations.isEmpty()) {
      return tick;
    }
    tick++;
    work += obligations.size();
    long latestOriginMs = policy.nowMs() + ROUND_TRIP_MS - allowanceMs();
    deadlines.add(new Deadline(tick, Math.max(policy.originMs(), latestOriginMs)));
    for (IncomingObligation each : obligations) {
      if (each.isOver()) {
        continue;
      }
      if (each.isFormula() && each.nodes().size() > 1) {
        subformulas.accept(each);
      } else {
        route(new RoutedObligation(each, tick));
      }
    }
    mergeBy(policy.nowMs());
    return tick;
  }

  private void route(RoutedObligation routed) {
    IncomingObligation asked = routed.asked;
    if (!chooseRendezvous(asked)) {
      for (int i = 0; i < asked.nodes().size(); i++) {
        linkTo(asked.nodes().get(i)).forward(routed, 0).holdCoverage();
      }
      return;
    }
    IntConsumer forward =
        node -> {
          if (routed.mayGoTo(node)) {
            linkTo(node).forward(routed, 0).holdCoverage();
          }
        };
    for (int slot = 0; slot < chosen.size(); slot++) {
      chosen.get(slot).admit(routed, asked.template().selector(slot), forward);
    }
  }

  /** Whether each of an obligation's indexes has a rendezvous. If so, they are {@link #chosen}. */
  private boolean chooseRendezvous(IncomingObligation asked) {
    Template template = asked.template();
    if (!template.filterable() || asked.nodes().size() == 1) {
      return false;
    }
    chosen.clear();
    int number = Feed.Terms.partitionOf(asked.keyLow(), layout.partitions());
    for (int slot = 0; slot < template.selectors(); slot++) {
      var partition = new Partition(template.selector(slot).index(), number);
      Rendezvous rendezvous = planners.computeIfAbsent(partition, this::newPlanner).planFor(asked);
      if (rendezvous != null) {
        chosen.add(rendezvous);
      }
    }
    return chosen.size() == template.selectors();
  }

  private RendezvousPlanner newPlanner(Partition partition) {
    return new RendezvousPlanner(
        partition.index, partition.number, layout.partitions(), tuning, this::linkTo);
  }

  private NodeLink linkTo(int node) {
    NodeLink known = byNode[node];
    if (known != null) {
      return known;
    }
    var link = new NodeLink(node, singletons[node], sessions.apply(node).asker());
    link.published(-1, merged.watermarks().messages());
    link.asker().onAdvance(() -> advanced(link));
    byNode[node] = link;
    links.add(link);
    links.sort(Comparator.comparingInt(NodeLink::node));
    return link;
  }

  private void advanced(NodeLink link) {
    link.advance();
    mergeBy(policy.nowMs());
  }

  private void mergeBy(long timeMs) {
    mergeAtMs = Math.min(mergeAtMs, Math.max(timeMs, mergedMs + MERGE_EVERY_MS));
  }

  /**
   * How long after its origin a watermark must be on its way, less the time that it is then held.
   */
  private long allowanceMs() {
    return policy.allowanceMs(FlushPolicy.Leg.ANSWER) - (policy.soonMs() - policy.nowMs());
  }

  private void merge(long nowMs) {
    long dueByMs = nowMs - allowanceMs();
    for (Deadline each : deadlines) {
      requiredTick = each.originMs <= dueByMs ? each.tick : requiredTick;
    }
    deadlines.removeIf(each -> each.tick <= requiredTick);
    merged =
        WatermarkMerger.merge(
            links, layout.nodes(), merged, tick, requiredTick, dueByMs, policy.epochMs());
    work += (links.size() + askers.size()) / 8;

    long nextOriginMs = Long.MAX_VALUE;
    policy.setUrgent();
    for (AskerLink asker : askers.values()) {
      nextOriginMs = Math.min(nextOriginMs, asker.review(merged, dueByMs));
    }
    for (NodeLink link : links) {
      nextOriginMs = Math.min(nextOriginMs, link.nextRequirementMs(dueByMs, policy.epochMs()));
    }
    for (Deadline each : deadlines) {
      nextOriginMs = Math.min(nextOriginMs, each.originMs);
    }
    mergedMs = nowMs;
    mergeAtMs = Long.MAX_VALUE;
    if (nextOriginMs != Long.MAX_VALUE) {
      mergeBy(nextOriginMs + allowanceMs());
    }
  }
}
