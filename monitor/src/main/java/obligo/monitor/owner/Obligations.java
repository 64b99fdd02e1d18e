package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.monitor.obligation.Obligation;
import obligo.monitor.obligation.ObligationSource;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Template;
import obligo.monitor.plan.TemplateCache;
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

  private record QueueName(NodeSet nodes, boolean byNode) {}

  private final Routes routes;
  private final Digests digests;
  private final TemplateCache templates;
  private final SubformulaPolicy costs;
  private final Consumer<InstanceGroup> wake;
  private final FlushPolicy policy;
  private final KeyShapes shapes = new KeyShapes();
  private final Long2ObjectOpenHashMap<OwnedObligation> shared = new Long2ObjectOpenHashMap<>();
  private final Map<ObligationSource, SourceQueues> bySource = new LinkedHashMap<>();
  private final List<OwnedObligation> withNews = new ArrayList<>();
  private final LongArrayList newsOrigins = new LongArrayList();

  /** Those with no readers that later epochs may still use. */
  private final List<OwnedObligation> unread = new ArrayList<>();

  private long[] key = new long[4];
  private long newestAnchor;
  private long matchesHeld;
  private long dependencies;
  private long deferred;
  private long work;

  /** The wait queues of one source. */
  private final class SourceQueues {
    final ObligationSource source;
    final Map<QueueName, WaitQueue> byName = new LinkedHashMap<>();
    @Nullable WaitQueue latest;

    SourceQueues(ObligationSource source) {
      this.source = source;
      source.onAdvance(this::advance);
    }

    WaitQueue of(OwnedObligation asked) {
      boolean byNode = asked.isReadByNode();
      if (latest == null || asked.nodes().size() > 1 || !latest.nodes.equals(asked.nodes())) {
        latest =
            byName.computeIfAbsent(
                new QueueName(asked.nodes(), byNode),
                _ -> new WaitQueue(asked.nodes(), source, byNode));
      }
      return latest;
    }

    void advance() {
      for (WaitQueue queue : byName.values()) {
        work += queue.advance(wake) / 8;
      }
    }
  }

  Obligations(
      Routes routes,
      Digests digests,
      TemplateCache templates,
      SubformulaPolicy costs,
      FlushPolicy policy,
      Consumer<InstanceGroup> wake) {
    this.routes = routes;
    this.digests = digests;
    this.templates = templates;
    this.costs = costs;
    this.policy = policy;
    this.wake = wake;
  }

  long matchesHeld() {
    return matchesHeld;
  }

  long deferred() {
    return deferred;
  }

  long dependencies() {
    return dependencies;
  }

  long work() {
    return work;
  }

  /** Makes a group depend on an obligation, which is sent unless one is open that will do. */
  void request(InstanceGroup group, Join join, Template template, NodeSet nodes, long from) {
    key = key.length < join.keyWidth() ? new long[join.keyWidth()] : key;
    join.putKey(group.bindings, key);
    long high = digests.high(key, join.keyWidth());
    int low = digests.low(key, join.keyWidth());
    long name = nameOf(high, join, nodes);
    OwnedObligation last = template.formula() == null ? shared.get(name) : null;
    int span = group.span();
    int repeats = 0;
    if (last != null
        && last.join.equals(join)
        && last.keyHigh() == high
        && last.keyLow() == low
        && last.nodes().equals(nodes)) {
      Template both = templates.merge(last.template(), template, group.plan);
      long sinceLast = group.anchor + span - (last.anchor() + last.span());
      if (sinceLast <= 0
          && last.anchor() <= group.anchor
          && last.keptFrom <= Math.max(from, Obligation.usualFrom(template, group.anchor))
          && both.equals(last.template())) {
        depend(group, join, last);
        return;
      }
      if (!group.isGlobal() && last.anchor() <= group.anchor && sinceLast <= 2 + last.span() / 2) {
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
            this, join, template, group.anchor, span, from, nodes, !group.isGlobal());
    asked.setKey(high, low);
    asked.repeats = repeats;
    if (template.formula() != null) {
      asked.setBindings(group.bindings);
    } else if (last == null || last.anchor() <= group.anchor) {
      shared.put(name, asked);
    }
    send(asked);
    if (!asked.isFormula()
        && requireNonNull(asked.source()).needsWholeKeys()
        && group instanceof TriggerInstances triggered) {
      asked.setStructuredKey(shapes.of(triggered.trigger, join));
    }
    depend(group, join, asked);
  }

  /** Makes a group depend on an obligation that is not sent for now. */
  Dependency park(InstanceGroup group, Join join, Template template, NodeSet nodes, long from) {
    var parked =
        new OwnedObligation(this, join, template, group.anchor, group.span(), from, nodes, false);
    parked.isParked = true;
    return depend(group, join, parked);
  }

  void send(OwnedObligation asked) {
    ObligationSource source = routes.sourceFor(asked.nodes(), asked.toRendezvous, asked.keyLow());
    asked.queue = queuesOf(source).of(asked);
    source.ask(asked);
  }

  /** Lets go of a dependency, and of its obligation if nothing else reads that. */
  void release(Dependency dependency) {
    if (dependency.isReleased) {
      return;
    }
    OwnedObligation asked = dependency.obligation;
    dependency.isReleased = true;
    dependencies--;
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

  /** Wakes the readers of the obligations that have had answers. */
  void wakeReaders() {
    for (int i = 0; i < withNews.size(); i++) {
      OwnedObligation asked = withNews.get(i);
      asked.hasNews = false;
      policy.setOrigin(newsOrigins.getLong(i));
      asked.prune();
      recount(asked);
      for (Dependency reader = asked.readers; reader != null; reader = reader.nextReader) {
        wake.accept(reader.group);
      }
    }
    withNews.clear();
    newsOrigins.clear();
  }

  /** A restate turns every key off that was unknown by default, and no answer says so. */
  void restated(int node) {
    queues()
        .filter(queue -> queue.nodes.contains(node))
        .forEach(
            queue ->
                queue.forEachDueBefore(
                    Long.MAX_VALUE,
                    each -> {
                      if (each.obligation.template().readsState()) {
                        wake.accept(each.group);
                      }
                    }));
  }

  Stream<WaitQueue> queues() {
    return bySource.values().stream()
        .flatMap(each -> each.byName.values().stream())
        .filter(queue -> !queue.isEmpty());
  }

  private SourceQueues queuesOf(ObligationSource source) {
    return bySource.computeIfAbsent(source, SourceQueues::new);
  }

  private Dependency depend(InstanceGroup group, Join join, OwnedObligation asked) {
    var dependency = new Dependency(group, join, asked);
    dependency.nextOfGroup = group.dependencies;
    group.dependencies = dependency;
    asked.addReader(dependency);
    dependencies++;
    return dependency;
  }

  private void drop(OwnedObligation asked) {
    if (!asked.isParked && !asked.isFormula() && !asked.isDropped) {
      shared.remove(nameOf(asked.keyHigh(), asked.join, asked.nodes()), asked);
      if (!routes.isLocal(asked.nodes())) {
        costs.measured(asked.join, asked.matchCount() / (double) asked.readersSoFar);
      }
    }
    asked.isDropped = true;
    recount(asked);
    asked.cancel();
  }

  private void recount(OwnedObligation asked) {
    int matches = asked.isDropped ? 0 : asked.matchCount();
    boolean isDeferred = asked.isDeferred() && !asked.isDropped;
    matchesHeld += matches - asked.matchesCounted;
    deferred += (isDeferred ? 1 : 0) - (asked.isCountedAsDeferred ? 1 : 0);
    asked.matchesCounted = matches;
    asked.isCountedAsDeferred = isDeferred;
  }

  private static long nameOf(long high, Join join, NodeSet nodes) {
    return high + HashCommon.mix((long) join.id() << Integer.SIZE ^ nodes.hashCode());
  }
}
