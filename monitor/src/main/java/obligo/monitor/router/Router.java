package obligo.monitor.router;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import obligo.engine.Tuning;
import obligo.engine.heap.HeapShare;
import obligo.model.Layout;
import obligo.model.Prefetch;
import obligo.monitor.Budget;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.Gaps;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.MatchRoom;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.obligation.Retention;
import obligo.monitor.obligation.ServedIndexes;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import obligo.monitor.protocol.Session;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/** A hub's router. See the package for what it is for. */
public final class Router {

  /** However late an obligation comes, its nodes get this long before they count as late. */
  private static final int ROUND_TRIP_MS = 90;

  /** One obligation in so many is looked up, to tell how many bring a key that is new. */
  private static final int SAMPLE_EVERY = 7;

  /** A longer span is that of a rule of "on epoch", which is better served by its node alone. */
  private static final int LONGEST_MEETING_SPAN = 64;

  /**
   * With so many obligations about groups from each node in an epoch, the router trades packets
   * with all nodes anyway. Only then does it invite those about single nodes, which would cost
   * packets.
   */
  private static final double DENSE_FROM = 3;

  /** A window of time may see so many epochs too few, although nothing is late. */
  private static final int UNEVEN_EPOCHS = 3;

  /** Its origin is later than that of the obligations if they came too late for a round trip. */
  private record Deadline(long tick, long originMs, long askedOriginMs) {}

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

  /** By {@link #plannerKey}. */
  private final Long2ObjectMap<RendezvousPlanner> planners = new Long2ObjectLinkedOpenHashMap<>();

  private final MatchRoom unsentMatches;
  private final Retention retention;
  private final CatchUpRoom room;
  private final RendezvousRoom tables;
  private final CandidateRoom candidates;
  private final WatermarkSlack slack = new WatermarkSlack();
  private final KnownDigests known = new KnownDigests();
  private final Rendezvous.Findings findings = new Rendezvous.Findings();
  private final List<Deadline> deadlines = new ArrayList<>();
  private final List<Rendezvous> chosen = new ArrayList<>();

  private ServedIndexes served;
  private WatermarkMerger.Merged merged;
  private long tick;
  private long requiredTick;

  /** The latest epoch that the nodes have reached, or that a trigger has asked a group from. */
  private long present;

  private long mergeAtMs = Long.MAX_VALUE;

  /** The origin of the oldest news that came since the last merge, or that it had to hold back. */
  private long unmergedOriginMs = Long.MAX_VALUE;

  private long reviewAtMs = Long.MIN_VALUE;
  private long epochAtReview = -1;
  private long work;
  private long groupAsks;
  private boolean isDense;
  private long obligationsPlanned;

  /**
   * Makes one that has been asked nothing.
   *
   * @param partition its own among so many {@code partitions} of the keys, which all hubs share
   * @param subformulas takes the formulas that read a group, and answers them itself
   */
  public Router(
      Layout layout,
      int partition,
      int partitions,
      Plans plans,
      Tuning tuning,
      Budget budget,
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

    served = new ServedIndexes(partition, partitions, Int2IntMaps.EMPTY_MAP);
    tables = new RendezvousRoom(budget, tuning);
    singletons = plans.singletons(layout.nodes());
    unsentMatches =
        new MatchRoom(budget.bytesFor(HeapShare.ROUTED_MATCHES) / (1 + tuning.routerThreads()));
    retention = new Retention(tuning);
    int routers = partitions / layout.partitions();
    room = new CatchUpRoom(budget, routers, links, this::linkTo);
    candidates = new CandidateRoom(budget, routers, layout.nodes());
    byNode = new NodeLink[layout.nodes()];
    merged = new WatermarkMerger.Merged(Watermarks.NONE, -1, new long[layout.nodes()]);
  }

  /** The handler for a session that has begun, or begun again. */
  public ObligationHandler handlerFor(Session session) {
    var link = new AskerLink(this, session, policy);
    askers.put(session.peerShard() * layout.participants() + session.peer(), link);
    return link;
  }

  /** Keeps the past that an owner will ask about, which is so many epochs behind. */
  public void noteLag(long epochs) {
    retention.noteLag(epochs);
  }

  /** Says, once in each step, whether messages are left unread. */
  public void noteBacklog(boolean isBehind) {
    boolean ownersCatchUp = retention.lag() > Retention.USUAL_LAG_EPOCHS;
    slack.revise(policy.nowMs(), isBehind, ownersCatchUp, merged.watermarks());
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

  /** How many obligations its rendezvous keep. Some may be over. */
  public long waitingObligations() {
    return waiting().mapToLong(WaitingObligations::obligations).sum();
  }

  /** What it takes of the heap to find those, and their keys. */
  public long tableBytes() {
    return known.bytes() + waiting().mapToLong(WaitingObligations::bytes).sum();
  }

  /** What the candidates take that wait for a node's reply. */
  public long candidateBytes() {
    return candidates.bytes();
  }

  /** Has its rendezvous let go of the obligations that are over. */
  public void sweep() {
    rendezvous().forEach(Rendezvous::sweep);
  }

  /** Does what is due, and returns when to call again. */
  public long step() {
    long nowMs = policy.nowMs();
    tables.enforce(planners.values(), nowMs);

    boolean hasForwarded = room.step();
    if (nowMs >= reviewAtMs) {
      reviewAtMs = nowMs + (long) RendezvousPlanner.WINDOW_EPOCHS * policy.epochMs();
      policy.setOrigin(nowMs);
      review();
      hasForwarded |= room.review();
    }
    // What was last merged may say more of a node than is true of the late copies.
    if (nowMs >= mergeAtMs || hasForwarded) {
      merge();
    }
    if (hasForwarded) {
      return nowMs;
    }
    return links.isEmpty() ? mergeAtMs : Math.min(mergeAtMs, reviewAtMs);
  }

  WatermarkMerger.Merged merged() {
    return merged;
  }

  ServedIndexes served() {
    return served;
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
    long latestOriginMs = policy.dueOriginMs(policy.nowMs() + ROUND_TRIP_MS) + 1;
    deadlines.add(
        new Deadline(tick, Math.max(policy.originMs(), latestOriginMs), policy.originMs()));
    for (int i = 0; i < obligations.size(); i++) {
      if (isDense && i % Prefetch.BUNCH == 0) {
        prefetch(obligations.subList(i, Math.min(obligations.size(), i + Prefetch.BUNCH)));
      }
      IncomingObligation each = obligations.get(i);
      if (each.isOver()) {
        continue;
      }
      if (each.isFormula() && each.nodes().size() > 1) {
        subformulas.accept(each);
      } else {
        each.chargeTo(unsentMatches);
        route(new RoutedObligation(each, tick, policy.originMs()));
      }
    }
    mergeSoon();
    return tick;
  }

  private Stream<Rendezvous> rendezvous() {
    return planners.values().stream().flatMap(RendezvousPlanner::rendezvous);
  }

  private Stream<WaitingObligations> waiting() {
    return rendezvous().map(Rendezvous::waiting);
  }

  /** Ends a window of measurements, and revises the plans. */
  private void review() {
    long epoch = merged.watermarks().epoch();
    for (NodeLink link : links) {
      link.review();
      if (link.hasFeeds()) {
        retention.ownerIsAt(link.watermark());
      }
    }
    boolean keptUp =
        epoch - epochAtReview >= RendezvousPlanner.WINDOW_EPOCHS - UNEVEN_EPOCHS
            && retention.lag() <= Retention.USUAL_LAG_EPOCHS;
    epochAtReview = epoch;
    double routersAHub = (double) served.partitions() / layout.partitions();
    double asksANode = routersAHub * groupAsks / RendezvousPlanner.WINDOW_EPOCHS / layout.nodes();
    isDense =
        asksANode >= (isDense ? DENSE_FROM / 2 : DENSE_FROM)
            || (isDense && !keptUp)
            || tuning.rendezvous() == Tuning.Choice.ALWAYS;
    groupAsks = 0;
    known.review();
    var window = new RendezvousPlanner.Window(epoch, retention.epochs(), keptUp, isDense);
    planners.values().forEach(planner -> planner.review(window));
    reviseServed();
    mergeSoon();
  }

  private void prefetch(List<IncomingObligation> obligations) {
    long read = 0;
    for (IncomingObligation each : obligations) {
      read += each.keyBits() == Digests.KEY_BITS ? known.prefetch(each.keyHigh()) : 0;
      for (int slot = 0; slot < each.template().selectors(); slot++) {
        Selector selector = each.template().selector(slot);
        RendezvousPlanner planner = planners.get(plannerKey(selector.index(), served.partition()));
        read += planner == null ? 0 : planner.prefetch(each.keyHigh(), selector.first() < 0);
      }
    }
    Prefetch.keep(read);
  }

  private void route(RoutedObligation routed) {
    IncomingObligation asked = routed.asked;
    boolean isWhole = asked.keyBits() == Digests.KEY_BITS;
    retention.asked(asked);
    findings.toAsk.clear();
    findings.candidates.clear();
    int nodes = asked.nodes().size();
    if (nodes > 1 && asked.span() <= LONGEST_MEETING_SPAN) {
      present = Math.max(present, asked.anchor());
    }
    if (chooseRendezvous(asked, isWhole)) {
      routed.isSearched = needsSearch(routed);
      for (int slot = 0; slot < chosen.size(); slot++) {
        chosen.get(slot).admit(routed, slot, findings);
      }
      if (isWhole) {
        known.add(asked.keyHigh(), asked.keyLow());
      }
    } else if (isWhole && nodes > 1 && !room.takeRoomForCopies(nodes) && isLate(asked)) {
      room.forwardInTurn(routed, asked.nodes());
    } else {
      for (int i = 0; i < nodes; i++) {
        findings.toAsk.add(asked.nodes().get(i));
      }
    }
    if (!isWhole && !findings.toAsk.isEmpty()) {
      routed.askAgain();
      return;
    }
    for (int i = 0; i < findings.toAsk.size(); i++) {
      int node = findings.toAsk.getInt(i);
      if (routed.mayGoTo(node)) {
        linkTo(node).forward(routed, 0).holdCoverage();
      }
    }
    for (Candidate each : findings.candidates) {
      if (routed.mayGoTo(each.member().node())) {
        each.member().link().fetches().decide(each);
      }
    }
  }

  /**
   * Whether the members should feed the epochs of an obligation that the {@link #chosen} lack.
   * Asking them is quicker, and is kept for a few obligations, and for those that are on time.
   */
  private boolean needsSearch(RoutedObligation routed) {
    int unfed = 0;
    boolean isOverfull = false;
    for (int slot = 0; slot < chosen.size(); slot++) {
      unfed = Math.max(unfed, chosen.get(slot).enrol(routed, slot));
      isOverfull |= chosen.get(slot).isOverfullAt(present);
    }
    return unfed > 1
        && (!isOverfull || isLate(routed.asked))
        && !room.takeSpareCopies(routed, unfed);
  }

  private boolean isLate(IncomingObligation asked) {
    return asked.anchor() + asked.span() < present - tuning.lagEpochs();
  }

  /**
   * Whether an obligation should use a rendezvous for each of its indexes. If so, they are {@link
   * #chosen}.
   */
  private boolean chooseRendezvous(IncomingObligation asked, boolean isWhole) {
    Template template = asked.template();
    boolean atGroup = asked.nodes().size() > 1;
    if (atGroup
        ? !template.filterable()
        : template.readsState()
            || template.atom() != null
            || template.selectors() == 0
            || asked.span() > LONGEST_MEETING_SPAN) {
      return false;
    }
    chosen.clear();
    groupAsks += atGroup ? 1 : 0;
    int ofKey =
        isWhole ? Feed.Terms.partitionOf(asked.keyLow(), served.partitions()) : served.partition();
    // One for another partition is only counted, as a sample of those that would come here.
    int partition = atGroup ? ofKey : served.partition();
    boolean isNewKey =
        ++obligationsPlanned % SAMPLE_EVERY == 0 && !known.has(asked.keyHigh(), asked.keyBits());
    for (int slot = 0; slot < template.selectors(); slot++) {
      RendezvousPlanner planner = plannerFor(template, slot, partition);
      planner.countNewKeys(isNewKey ? SAMPLE_EVERY : 0);
      Rendezvous rendezvous = planner.planFor(asked);
      if (rendezvous != null) {
        chosen.add(rendezvous);
      }
    }
    return chosen.size() == template.selectors()
        && partition == ofKey
        && (atGroup || isDense || !isWhole)
        && (isWhole || !template.readsState());
  }

  private RendezvousPlanner plannerFor(Template template, int slot, int partition) {
    Index index = template.selector(slot).index();
    RendezvousPlanner planner = planners.get(plannerKey(index, partition));
    if (planner == null) {
      var terms = new Feed.Terms(template.version(), index, partition, served.partitions(), 0);
      planner = new RendezvousPlanner(terms, tuning, this::linkTo, room);
      planners.put(plannerKey(index, partition), planner);
    }
    return planner;
  }

  private static long plannerKey(Index index, int partition) {
    return (long) partition << Integer.SIZE | index.id();
  }

  private void reviseServed() {
    var eventBits = new Int2IntOpenHashMap();
    for (var entry : planners.long2ObjectEntrySet()) {
      RendezvousPlanner planner = entry.getValue();
      if (isDense
          && planner.servedBits() != ServedIndexes.NOT_SERVED
          && entry.getLongKey() == plannerKey(planner.index(), served.partition())) {
        eventBits.mergeInt(planner.index().signature(), planner.servedBits(), Math::max);
      }
    }
    if (!eventBits.equals(served.eventBits())) {
      served = new ServedIndexes(served.partition(), served.partitions(), eventBits);
    }
  }

  private NodeLink linkTo(int node) {
    NodeLink begun = byNode[node];
    if (begun != null) {
      return begun;
    }
    var link =
        new NodeLink(
            node,
            singletons[node],
            sessions.apply(node).asker(),
            policy,
            known,
            candidates,
            tuning.fingerprintBits() > 0);
    link.published(-1, merged.watermarks().messages());
    link.asker().onAdvance(() -> advanced(link));
    byNode[node] = link;
    links.add(link);
    links.sort(Comparator.comparingInt(NodeLink::node));
    return link;
  }

  private void advanced(NodeLink link) {
    link.advance();
    mergeSoon();
  }

  private void mergeSoon() {
    unmergedOriginMs = Math.min(unmergedOriginMs, policy.originMs());
    mergeAtMs = Math.min(mergeAtMs, policy.soonMs());
  }

  /** Whether the merged watermarks say less than is due, since some node has yet to answer. */
  private boolean holdsBack(long dueByMs) {
    for (NodeLink link : links) {
      if (link.publishedTick() < requiredTick
          || link.publishedEpoch()
              < link.requiredEpoch(link.watermark(), dueByMs, policy.epochMs())) {
        return true;
      }
    }
    return false;
  }

  private void merge() {
    policy.setUrgent();
    planners.values().forEach(RendezvousPlanner::step);
    long dueByMs = policy.dueOriginMs(policy.nowMs()) - slack.ms();
    for (Deadline each : deadlines) {
      if (each.originMs <= dueByMs) {
        requiredTick = each.tick;
        unmergedOriginMs = Math.min(unmergedOriginMs, each.askedOriginMs);
      }
    }
    deadlines.removeIf(each -> each.tick <= requiredTick);
    merged =
        WatermarkMerger.merge(
            links, layout.nodes(), merged, tick, requiredTick, dueByMs, policy.epochMs());
    policy.setUrgent();
    for (NodeLink link : links) {
      link.hurryIfHeldBack(requiredTick, dueByMs);
    }
    work += (links.size() + askers.size()) / 8;
    if (merged.watermarks().epoch() < FOREVER) {
      retention.advanceTo(merged.watermarks().epoch());
      present = Math.max(present, merged.watermarks().epoch());
    }

    // Any other news that was due a round ago has been told. To call it all urgent would have each
    // node send its record at once, in a packet of its own.
    policy.setOrigin(Math.min(unmergedOriginMs, dueByMs + 1 - policy.epochMs()));
    unmergedOriginMs = holdsBack(dueByMs) ? policy.originMs() : Long.MAX_VALUE;
    long nextOriginMs = Long.MAX_VALUE;
    for (AskerLink asker : askers.values()) {
      nextOriginMs = Math.min(nextOriginMs, asker.review(merged, dueByMs));
    }
    for (NodeLink link : links) {
      nextOriginMs = Math.min(nextOriginMs, link.nextRequirementMs(dueByMs, policy.epochMs()));
    }
    for (Deadline each : deadlines) {
      nextOriginMs = Math.min(nextOriginMs, each.originMs);
    }
    mergeAtMs =
        nextOriginMs == Long.MAX_VALUE
            ? Long.MAX_VALUE
            : policy.deadlineMs(FlushPolicy.Leg.ANSWER, nextOriginMs);
  }
}
