package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import obligo.model.Prefetch;
import obligo.monitor.metrics.TrafficListener;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.Obligation;
import obligo.monitor.obligation.ObligationSource;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.DigestTable;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Subformula;
import obligo.monitor.plan.Template;
import obligo.monitor.plan.TemplateCache;
import obligo.monitor.protocol.Asker;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/**
 * An evaluator's obligations: it makes and sends them, and wakes their readers. Instances that ask
 * the same thing share one. A key that is asked about in epoch after epoch gets an obligation that
 * serves many epochs to come, which makes it a subscription: its matches travel once.
 */
final class Obligations {
  private static final int LONGEST_SPAN = 64;

  /** A key that so many instances have asked about gets the longest span at once. */
  private static final int HOT_READERS = 16;

  /** An obligation for the instances of so many last epochs is never kept waiting. */
  private static final int RECENT_EPOCHS = 64;

  /** One obligation's counts may take this part of the share. Judging them makes several copies. */
  private static final int LONG_WINDOWS_IN_THE_SHARE = 8;

  /** What a group wants of one join at some nodes, from an epoch on, with the digest of its key. */
  record Request(
      InstanceGroup group,
      Join join,
      Template template,
      NodeSet nodes,
      long from,
      long high,
      int low,
      boolean mayShare) {
    /** What it is found by among the obligations that may be shared. */
    private long name() {
      return high + HashCommon.mix((long) join.id() << Integer.SIZE ^ nodes.hashCode());
    }
  }

  private final Routes routes;
  private final LaggingNodes laggingNodes;
  private final GapTable gaps;
  private final Digests digests;
  private final TemplateCache templates;
  private final SubformulaPolicy costs;
  private final Consumer<InstanceGroup> wake;
  private final LongSupplier shareBytes;
  private final FlushPolicy policy;
  private final TrafficListener traffic;
  private final SentSubformulas sent;
  private final SharingPolicy sharing = new SharingPolicy();
  private final KeyShapes shapes = new KeyShapes();

  /** The latest obligation for each key of each join. */
  private final DigestTable<OwnedObligation> shared = new DigestTable<>();

  /**
   * The same for instances that are older than that one, as after a takeover. They share among
   * themselves, and leave the latest to those of new epochs.
   */
  private final DigestTable<OwnedObligation> sharedByOlder = new DigestTable<>();

  private final List<WatermarkWaiters> waiters = new ArrayList<>();
  private List<OwnedObligation> withNews = new ArrayList<>();
  private final LongArrayList newsOrigins = new LongArrayList();

  /** Those with no readers that later epochs may still use. */
  private final List<OwnedObligation> unread = new ArrayList<>();

  private final Deque<OwnedObligation> lost = new ArrayDeque<>();

  private long[] key = new long[4];
  private long newestAnchor;
  private long matchBytes;
  private long dependencies;
  private long matchBytesForOthers;
  private long dependenciesForOthers;
  private long localDependencies;
  private long deferred;
  private long looks;

  Obligations(
      Routes routes,
      LaggingNodes laggingNodes,
      GapTable gaps,
      Digests digests,
      TemplateCache templates,
      SubformulaPolicy costs,
      FlushPolicy policy,
      TrafficListener traffic,
      SentSubformulas sent,
      LongSupplier shareBytes,
      Consumer<InstanceGroup> wake) {
    this.routes = routes;
    this.laggingNodes = laggingNodes;
    this.gaps = gaps;
    this.digests = digests;
    this.templates = templates;
    this.costs = costs;
    this.policy = policy;
    this.traffic = traffic;
    this.sent = sent;
    this.shareBytes = shareBytes;
    this.wake = wake;
  }

  long matchBytes() {
    return matchBytes;
  }

  long deferred() {
    return deferred;
  }

  long dependencies() {
    return dependencies;
  }

  /** The part of {@link #matchBytes} that is for other monitors' subformulas. */
  long matchBytesForOthers() {
    return matchBytesForOthers;
  }

  long dependenciesForOthers() {
    return dependenciesForOthers;
  }

  boolean readsOwnNode() {
    return localDependencies > 0;
  }

  long work() {
    return looks / 8;
  }

  Request prepare(InstanceGroup group, Join join, Template template, NodeSet nodes, long from) {
    key = key.length < join.keyWidth() ? new long[join.keyWidth()] : key;
    join.putKey(group.bindings, key);
    return new Request(
        group,
        join,
        template,
        nodes,
        from,
        digests.high(key, join.keyWidth()),
        digests.low(key, join.keyWidth()),
        isSharable(template)
            && group.slices() == null
            && (group.isGlobal() || sharing.isWorthTrying(join)));
  }

  /** Whether its answer is the same for all instances with one key. */
  private static boolean isSharable(Template template) {
    AtomQuery atom = template.atom();
    return template.formula() == null && (atom == null || atom.boundWords().length == 0);
  }

  /** Makes each group depend on an obligation, which is sent unless one is open that will do. */
  void requestAll(List<Request> requests) {
    long read = 0;
    for (Request each : requests) {
      read += (each.mayShare ? shared.prefetch(each.name()) : 0) + each.template.due();
    }
    Prefetch.keep(read);
    for (Request each : requests) {
      request(each);
    }
  }

  /** False if it has just been made, and has no answer coming before a later epoch or a message. */
  boolean mayBeAnsweredAlready(OwnedObligation asked) {
    return asked.readersSoFar > 1
        || asked.isParked
        || (asked.due() <= asked.anchor() && routes.isLocal(asked.nodes()));
  }

  /** Makes a group depend on an obligation that is not sent for now. */
  Dependency park(InstanceGroup group, Join join, Template template, NodeSet nodes, long from) {
    var parked =
        new OwnedObligation(
            this, join, template, group.askedAnchor(), group.askedSpan(), from, nodes, false);
    parked.isParked = true;
    return depend(group, join, parked);
  }

  /**
   * Takes an obligation whose source has restarted or gone. Those of a node's old instances may be
   * millions, and the answers for new epochs would wait behind them, so they wait for {@link
   * #sendSomeLost}. Meanwhile they have no source, and so no watermark covers any more of them.
   */
  void lost(OwnedObligation asked) {
    if (!routes.isOfANode() || asked.anchor() + asked.span() >= newestAnchor - RECENT_EPOCHS) {
      sendAgain(asked);
      return;
    }
    asked.waiters = null;
    for (Dependency reader = asked.readers; reader != null; reader = reader.nextReader) {
      WaitQueue.remove(reader);
    }
    recount(asked);
    lost.push(asked);
  }

  /** Sends up to so many again, those first that were asked last. Returns its work, or 0. */
  long sendSomeLost(long most) {
    long work = 0;
    for (; work < most && !lost.isEmpty(); work++) {
      OwnedObligation asked = lost.pop();
      if (!asked.isOver()) {
        sendAgain(asked);
      }
    }
    return work;
  }

  /** It may take another route now. Its readers are woken, to wait for the new source. */
  private void sendAgain(OwnedObligation asked) {
    send(asked);
    noteIfSubformula(asked);
    announce(asked);
  }

  private void send(OwnedObligation asked) {
    ObligationSource source = routes.sourceFor(asked, asked.toRendezvous);
    asked.waiters = waitersOf(source);
    long originMs = policy.originMs();
    Subformula part = asked.template().formula();
    if (part != null && part.isChain()) {
      // It makes two round trips in the time that is allowed for one.
      policy.setOrigin(originMs - policy.epochMs());
    }
    source.ask(asked);
    policy.setOrigin(originMs);
    if (!routes.isLocal(asked.nodes())) {
      traffic.obligationSent(asked.join, asked.template(), asked.nodes(), source.isRouter());
    }
  }

  void countMatches(OwnedObligation asked, int matches) {
    if (!routes.isLocal(asked.nodes())) {
      traffic.matchesReceived(asked.join, asked.template(), matches);
      if (!asked.isFormula()) {
        costs.costOf(asked.join).countMatches(asked.template(), matches);
      }
    }
  }

  /** Counts the matches that an obligation has just had, and says whether there are too many. */
  boolean lacksRoomFor(OwnedObligation asked) {
    recount(asked);
    return matchBytes > shareBytes.getAsLong() / 2;
  }

  /**
   * The same for one whose matches have no fields. It may be too large by itself. Or the share may
   * be too full, and the slices of all its readers would take less. Readers that wait for a lagging
   * node free no room by ending, so they must leave half of it to the others.
   */
  boolean lacksRoomForCountsOf(OwnedObligation asked) {
    recount(asked);
    long share = shareBytes.getAsLong();
    if (asked.matchBytes() > share / LONG_WINDOWS_IN_THE_SHARE) {
      return true;
    }
    return matchBytes > share / 2
        && asked.matchCount() > (long) SlicedWindow.FEW_MATCHES * asked.readersSoFar
        && (matchBytes > share + share / 4 || isReadByAHeldGroup(asked));
  }

  private boolean isReadByAHeldGroup(OwnedObligation asked) {
    for (Dependency reader = asked.readers; reader != null; reader = reader.nextReader) {
      if (laggingNodes.slowestThatOwes(reader.group).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** What the slices may take between them, of the groups whose obligations were too long. */
  long bytesForSlices() {
    return shareBytes.getAsLong() / LONG_WINDOWS_IN_THE_SHARE;
  }

  /** Lets go of a dependency, and of its obligation if nothing else reads that. */
  void release(Dependency dependency) {
    if (dependency.isReleased) {
      return;
    }
    OwnedObligation asked = dependency.obligation;
    dependency.isReleased = true;
    localDependencies -= routes.isLocal(asked.nodes()) ? 1 : 0;
    WaitQueue.remove(dependency);
    asked.removeReader(dependency);
    if (asked.readers == null) {
      if (asked.repeats > 0 && asked.anchor() + asked.span() > newestAnchor) {
        unread.add(asked);
      } else {
        drop(asked);
      }
    }
  }

  /** A dependency that was released has left its group, and is not even needed as evidence. */
  void forget(Dependency dependency) {
    OwnedObligation asked = dependency.obligation;
    count(dependency, -1);
    if (asked.holders == 0 && asked.isDropped) {
      recount(asked);
    }
  }

  /** Notes the newest epoch that instances have been started in. */
  void advanceTo(long anchor) {
    if (anchor > newestAnchor) {
      newestAnchor = anchor;
      dropUnreadBefore(anchor);
    }
  }

  /** Ends the subscriptions that nothing reads, unless they serve this epoch or a later one. */
  void dropUnreadBefore(long anchor) {
    unread.removeIf(
        each -> {
          boolean expired = each.readers == null && each.anchor() + each.span() < anchor;
          if (expired) {
            drop(each);
          }
          return expired || each.readers != null;
        });
  }

  void announce(OwnedObligation asked) {
    if (!asked.hasNews) {
      asked.hasNews = true;
      withNews.add(asked);
      newsOrigins.add(policy.originMs());
    }
  }

  /**
   * Wakes the readers of the obligations that have had answers.
   *
   * @param replace takes the readers of those that were too large, and must release them
   */
  void wakeReaders(Consumer<Dependency> replace) {
    for (int i = 0; i < withNews.size(); i++) {
      if (i % Prefetch.BUNCH == 0) {
        prefetchReaders(i);
      }
      OwnedObligation asked = withNews.get(i);
      asked.hasNews = false;
      policy.setOrigin(newsOrigins.getLong(i));
      asked.prune();
      recount(asked);
      for (Dependency reader = asked.readers; reader != null; reader = reader.nextReader) {
        wake.accept(reader.group);
      }
      if (asked.isTooLarge()) {
        asked.matches = null;
        drop(asked);
        while (asked.readers != null) {
          replace.accept(asked.readers);
        }
      }
    }
    if (!withNews.isEmpty()) {
      withNews =
          new ArrayList<>(withNews.size()); // A store in a new list is cheaper for the collector.
      newsOrigins.clear();
    }
  }

  /** A restate turns every key off that was unknown by default, and no answer says so. */
  void restated(int node) {
    forEachWaiting(
        each -> {
          if (each.obligation.nodes().contains(node) && each.obligation.template().readsState()) {
            wake.accept(each.group);
          }
        });
  }

  /** Visits the dependencies that wait for a watermark. */
  void forEachWaiting(Consumer<Dependency> visitor) {
    waiters.forEach(each -> each.forEach(visitor));
  }

  /** Queues that between them hold all that has waited since before this epoch, and some more. */
  Stream<WatermarkWaiters.ForNodes> overdue(long late) {
    waiters.forEach(each -> each.separateOverdue(late));
    return waiters.stream().flatMap(WatermarkWaiters::byNodes);
  }

  private WatermarkWaiters waitersOf(ObligationSource source) {
    if (source.listener() instanceof WatermarkWaiters known) {
      return known;
    }
    waiters.add(new WatermarkWaiters(source, gaps, wake, more -> looks += more));
    return waiters.getLast();
  }

  private void request(Request request) {
    InstanceGroup group = request.group;
    Join join = request.join;
    Template template = request.template;
    long from = request.from;
    OwnedObligation last = request.mayShare ? findIn(shared, request) : null;
    boolean isOlder = last != null && last.anchor() > group.anchor;
    if (isOlder) {
      sharing.found(join);
      last = findIn(sharedByOlder, request);
    }
    int span = group.askedSpan();
    int repeats = 0;
    if (last != null) {
      sharing.found(join);
      Template both = templates.merge(last.template(), template, group.plan);
      long sinceLast = group.anchor + span - (last.anchor() + last.span());
      if (sinceLast <= 0
          && last.anchor() <= group.anchor
          && last.keptFrom <= Math.max(from, Obligation.usualFrom(template, group.anchor))
          && both.equals(last.template())) {
        depend(group, join, last);
        return;
      }
      // A step back in time keeps the count, so that each run of old epochs need not earn it anew.
      if (!group.isGlobal() && sinceLast <= 2 + last.span() / 2) {
        repeats =
            Math.min(
                LONGEST_SPAN,
                last.repeats
                    + (sinceLast <= 0 ? 0 : last.readersSoFar >= HOT_READERS ? LONGEST_SPAN : 1));
        span = repeats < 2 ? 0 : Math.min(LONGEST_SPAN, 1 << Math.min(repeats + 1, 16));
        template = repeats < 2 ? template : both;
      }
    }
    var asked =
        new OwnedObligation(
            this,
            join,
            template,
            group.askedAnchor(),
            span,
            from,
            request.nodes,
            !group.isGlobal());
    asked.setKey(request.high, request.low);
    asked.repeats = repeats;
    asked.isSlice = group.slices() != null;
    asked.isForOthers = group instanceof SubformulaInstance;
    if (!isSharable(template)) {
      asked.setBindings(group.bindings);
    } else if (request.mayShare) {
      if (last != null) {
        unshare(last);
      }
      asked.isSharedByOlder = isOlder;
      asked.sharedHandle = tableOf(asked).add(request.name(), asked);
    }
    send(asked);
    if (!asked.isFormula()
        && template.atom() == null
        && requireNonNull(asked.source()).isRouter()
        && group instanceof TriggerInstances triggered) {
      asked.setStructuredKey(shapes.of(triggered.trigger, join));
    }
    depend(group, join, asked);
    noteIfSubformula(asked);
  }

  private void noteIfSubformula(OwnedObligation asked) {
    Subformula part = asked.template().formula();
    if (part != null
        && asked.readers != null
        && asked.readers.group instanceof TriggerInstances group
        && asked.source() instanceof Asker asker) {
      int settler = asked.nodes().size() == 1 ? asked.nodes().get(0) : asker.peer();
      sent.add(
          new SentSubformulas.Entry(
              group.anchor, group.index(), group.plan, part, asker.peer(), settler));
    }
  }

  private DigestTable<OwnedObligation> tableOf(OwnedObligation asked) {
    return asked.isSharedByOlder ? sharedByOlder : shared;
  }

  private static @Nullable OwnedObligation findIn(
      DigestTable<OwnedObligation> table, Request request) {
    long name = request.name();
    for (int at = table.first(name); at != DigestTable.NONE; at = table.next(at)) {
      OwnedObligation each = table.fits(at, name, Long.SIZE) ? table.item(at) : null;
      if (each != null
          && each.join.equals(request.join)
          && Objects.equals(each.template().atom(), request.template.atom())
          && each.keyHigh() == request.high
          && each.keyLow() == request.low
          && each.nodes().equals(request.nodes)) {
        return each;
      }
    }
    return null;
  }

  private void unshare(OwnedObligation asked) {
    if (asked.sharedHandle != DigestTable.NONE) {
      tableOf(asked).remove(asked.sharedHandle);
      asked.sharedHandle = DigestTable.NONE;
    }
  }

  private void prefetchReaders(int from) {
    long read = 0;
    for (int i = from; i < Math.min(withNews.size(), from + Prefetch.BUNCH); i++) {
      Dependency reader = withNews.get(i).readers;
      read += reader == null ? 0 : reader.group.originMs;
    }
    Prefetch.keep(read);
  }

  private Dependency depend(InstanceGroup group, Join join, OwnedObligation asked) {
    var dependency = new Dependency(group, join, asked);
    dependency.nextOfGroup = group.dependencies;
    group.dependencies = dependency;
    asked.addReader(dependency);
    if (!asked.isParked && !asked.isFormula() && !routes.isLocal(asked.nodes())) {
      costs.costOf(join).countReader(asked.keyHigh(), asked.readersSoFar > 1);
    }
    count(dependency, 1);
    localDependencies += routes.isLocal(asked.nodes()) ? 1 : 0;
    return dependency;
  }

  private void count(Dependency dependency, int change) {
    dependencies += change;
    dependenciesForOthers += dependency.group instanceof SubformulaInstance ? change : 0;
    dependency.obligation.holders += change;
  }

  private void drop(OwnedObligation asked) {
    if (!asked.isParked && !asked.isFormula() && !asked.isDropped) {
      unshare(asked);
    }
    asked.isDropped = true;
    recount(asked);
    asked.cancel();
  }

  void recount(OwnedObligation asked) {
    if (asked.isDropped && asked.holders == 0) {
      asked.matches = null; // Its session holds it until its window ends.
    }
    long bytes = asked.matchBytes();
    boolean isDeferred = asked.isDeferred() && !asked.isDropped;
    matchBytes += bytes - asked.bytesCounted;
    matchBytesForOthers += asked.isForOthers ? bytes - asked.bytesCounted : 0;
    deferred += (isDeferred ? 1 : 0) - (asked.isCountedAsDeferred ? 1 : 0);
    asked.bytesCounted = bytes;
    asked.isCountedAsDeferred = isDeferred;
  }
}
