package obligo.monitor.router;

import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.engine.Tuning;
import obligo.engine.Tuning.Choice;
import obligo.monitor.Budget;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.SamplePlans;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;

/**
 * A cluster and all that is asked of it, checked against the nodes' journals. Each match must be a
 * saved event in the obligation's window, and come once. After every step, each obligation must
 * have had all the matches of the epochs that it is through.
 */
final class CheckedRun {
  private static final int STEPS_AN_EPOCH = Tuning.DEFAULT.epochMs() / RoutedCluster.STEP_MS;

  private record Place(int slot, int node, long epoch) {}

  /** An obligation about one key, with what it has heard. */
  final class Asked extends OutgoingObligation {
    private final int asker;
    private final int partition;
    private final long key;
    private final long first;

    /** By node, the first epoch that is not yet known to have had all its matches. */
    private final long[] unchecked = new long[RoutedCluster.SETTLERS];

    /** The amounts of the saved events that it has yet to hear of. */
    private final Map<Place, List<Long>> unheard = new HashMap<>();

    Asked(
        int asker,
        int partition,
        long key,
        Template template,
        long anchor,
        int span,
        NodeSet nodes) {
      super(template, anchor, span, 0, nodes);
      this.asker = asker;
      this.partition = partition;
      this.key = key;
      first = from();
      Arrays.fill(unchecked, first);
      setKey(SamplePlans.keyHigh(key), SamplePlans.keyLow(key));
    }

    int asker() {
      return asker;
    }

    int heard(int slot, int node, long epoch) {
      var place = new Place(slot, node, epoch);
      return saved(place).size() - unheardAt(place).size();
    }

    @Override
    protected void onMatches(Matches matches) {
      for (int i = 0; i < matches.size(); i++) {
        var place = new Place(matches.slot(i), matches.node(i), matches.epoch(i));
        Selector selector = template().selector(place.slot);
        if (!nodes().contains(place.node)
            || place.epoch < first(selector)
            || place.epoch > last(selector)) {
          fail("%s: key %d has a match at %s, which it did not ask about", name, key, place);
        }
        List<Long> left = unheardAt(place);
        for (int times = 0; times < matches.amount(i); times++) {
          int at =
              selector.fields() == 0
                  ? left.size() - 1
                  : left.indexOf(matches.rows()[matches.rowAt(i)]);
          if (at < 0) {
            fail("%s: key %d has a match at %s that is false or repeated", name, key, place);
          }
          left.remove(at);
        }
      }
    }

    @Override
    protected void onStatus(Status status) {}

    /** As an owner does, it keeps only what it is through, and asks again. */
    @Override
    public void onLost() {
      if (!mayLose) {
        fail("%s: key %d is lost, though there is no rendezvous to give it back", name, key);
      }
      unheard.keySet().removeIf(place -> place.epoch >= from());
      Arrays.setAll(unchecked, node -> Math.min(unchecked[node], from()));
      cluster.ask(asker, partition, this);
    }

    private void check(int node) {
      long through = Math.min(through(node), last());
      if (through >= Math.max(first, cluster.journal(node).next())) {
        fail("%s: node %d is said to be through %d, which it has not ended", name, node, through);
      }
      for (int slot = 0; slot < template().selectors(); slot++) {
        Selector selector = template().selector(slot);
        for (long epoch = Math.max(unchecked[node], anchor() + selector.first());
            epoch <= Math.min(through, last(selector));
            epoch++) {
          var place = new Place(slot, node, epoch);
          if (!unheardAt(place).isEmpty()) {
            fail("%s: key %d is through %d, but lacks a match at %s", name, key, through, place);
          }
        }
      }
      unchecked[node] = Math.max(unchecked[node], through + 1);
    }

    private List<Long> unheardAt(Place place) {
      return unheard.computeIfAbsent(place, this::saved);
    }

    private List<Long> saved(Place place) {
      int type = template().selector(place.slot).index().type().id();
      List<Long> amounts = new ArrayList<>();
      for (var event : cluster.journal(place.node).read(place.epoch).events()) {
        if (event.type() == type && event.words()[0] == key) {
          amounts.add(event.words()[1]);
        }
      }
      return amounts;
    }
  }

  final RoutedCluster cluster;
  final List<Asked> open = new ArrayList<>();
  private final String name;
  private final boolean mayLose;

  CheckedRun(String name, int fingerprintBits, Choice rendezvous) {
    this(name, fingerprintBits, rendezvous, 1);
  }

  /** The settlers keep few epochs in memory, so that obligations about older ones are deferred. */
  CheckedRun(String name, int fingerprintBits, Choice rendezvous, int hubs) {
    this(name, fingerprintBits, rendezvous, hubs, Budget.DEFAULT);
  }

  CheckedRun(String name, int fingerprintBits, Choice rendezvous, int hubs, Budget hubBudget) {
    this.name = name;
    mayLose = rendezvous != Choice.NEVER || hubs > 1;
    cluster =
        new RoutedCluster(
            new Tuning(100, 100, true, fingerprintBits, rendezvous, Choice.NEVER, 1_000, 4, 300, 0),
            hubs,
            hubBudget,
            SamplePlans.PLANS);
  }

  Asked ask(long key, Template template, long anchor, NodeSet nodes) {
    return ask(new Asked(RoutedCluster.ASKER, 0, key, template, anchor, 0, nodes));
  }

  Asked ask(Asked asked) {
    open.add(asked);
    cluster.ask(asked.asker, asked.partition, asked);
    return asked;
  }

  void pass(int epochs) {
    for (int step = 0; step < epochs * STEPS_AN_EPOCH; step++) {
      cluster.step();
      open.forEach(each -> each.nodes().stream().forEach(each::check));
      open.removeIf(Asked::finishIfAnswered);
    }
  }
}
