package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.monitor.obligation.Obligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Subformula;
import obligo.monitor.plan.Template;
import obligo.monitor.plan.TemplateCache;
import obligo.monitor.protocol.Asker;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a group of instances must ask, and of which nodes. All that its rules want of one
 * join becomes one obligation, and what is meant for a node that is far behind is parked.
 */
final class Requester {
  /** From this epoch on, even a subformula that reads the whole past may travel. */
  private static final int EARLY_EPOCHS = 1_000;

  private final Plans plans;
  private final NodeSet[] singletons;
  private final Routes routes;
  private final TemplateCache templates;
  private final SubformulaPolicy subformulas;
  private final Obligations obligations;
  private final LaggingNodes laggingNodes;
  private final SpillStore spillStore;

  // These three are made afresh for each bunch of groups: a store in a new list is cheaper for the
  // collector.
  private List<Obligations.Request> prepared = new ArrayList<>();

  // The joins of the group that is asking, and what it wants of each.
  private List<Join> joins = new ArrayList<>();
  private List<Template> wanted = new ArrayList<>();

  /** By a join's id, where it is in {@link #joins}. An entry is stale unless the join is there. */
  private int[] positions = new int[0];

  /** {@code singletons} has a set of one for each node, at the place of its number. */
  Requester(
      Plans plans,
      NodeSet[] singletons,
      Routes routes,
      TemplateCache templates,
      SubformulaPolicy subformulas,
      Obligations obligations,
      LaggingNodes laggingNodes,
      SpillStore spillStore) {
    this.plans = plans;
    this.singletons = singletons;
    this.routes = routes;
    this.templates = templates;
    this.subformulas = subformulas;
    this.obligations = obligations;
    this.laggingNodes = laggingNodes;
    this.spillStore = spillStore;
  }

  /** Gives each instance of a new group the variant of its rule that is likely to cost least. */
  void chooseSubformulas(InstanceGroup group) {
    if (subformulas.mayChoose(group)) {
      Set<Subformula> chosen = subformulas.choose(group, part -> canTravel(part, group));
      for (int slot = 0; slot < group.rules.length; slot++) {
        RulePlan rule = group.rules[slot];
        group.rules[slot] = rule == null ? null : group.plan.variant(rule, chosen);
      }
    }
  }

  /** Asks for all that the open instances of these groups read. */
  void askFor(List<? extends InstanceGroup> groups) {
    for (InstanceGroup group : groups) {
      prepare(group);
    }
    flush();
  }

  /**
   * Sends a parked obligation to those of its nodes that are now near enough. If the group's other
   * members will be asked for long after {@code now}, one obligation replaces both. Otherwise a hub
   * would hold another for the instance each time that some of its nodes came back.
   */
  void unpark(Dependency parked, long now) {
    OwnedObligation unsent = parked.obligation;
    NodeSet nodes = unsent.nodes();
    Dependency others = lastingSiblingOf(parked, now);
    if (others != null) {
      nodes = plans.intern(nodes.union(others.obligation.nodes()));
      remove(others);
    }
    remove(parked);
    request(parked.group, parked.join, unsent.template(), nodes, unsent.from());
    flush();
  }

  private static @Nullable Dependency lastingSiblingOf(Dependency parked, long now) {
    for (Dependency each = parked.group.dependencies; each != null; each = each.nextOfGroup) {
      OwnedObligation asked = each.obligation;
      if (each.join.equals(parked.join)
          && asked.template().equals(parked.obligation.template())
          && !each.isReleased
          && !asked.isParked
          && !asked.isOver()
          && asked.toRendezvous
          && asked.last() - now > Asker.SHORT_WINDOW) {
        return each;
      }
    }
    return null;
  }

  /**
   * Replaces an obligation that was {@linkplain Status#TOO_LARGE too large} with one for each atom
   * that a group reads of it. Their settlers apply the tests.
   */
  void askAtomByAtom(Dependency tooLarge) {
    InstanceGroup group = tooLarge.group;
    remove(tooLarge);
    Map<AtomQuery, List<RulePlan>> readers = new LinkedHashMap<>();
    for (int slot = 0; slot < group.rules.length; slot++) {
      RulePlan rule = group.isAbandoned(slot, plans) ? null : group.rules[slot];
      for (int i = 0; rule != null && i < rule.queries().length; i++) {
        if (group.plan.query(rule.queries()[i]) instanceof AtomQuery atom
            && atom.join().equals(tooLarge.join)
            && tooLarge.obligation.template().serves(atom)) {
          readers.computeIfAbsent(atom, _ -> new ArrayList<>()).add(rule);
        }
      }
    }
    long from = firstAsked(group);
    readers.forEach(
        (atom, rules) -> {
          Template template = group.plan.templateOfAtom(atom, rules, !group.isGlobal());
          request(group, tooLarge.join, template, tooLarge.obligation.nodes(), from);
        });
    flush();
  }

  private void remove(Dependency gone) {
    InstanceGroup group = gone.group;
    obligations.release(gone);
    Dependency before = null;
    for (Dependency each = group.dependencies; !gone.equals(each); each = before.nextOfGroup) {
      before = requireNonNull(each);
    }
    group.unlink(before, gone);
    obligations.forget(gone);
  }

  private static long firstAsked(InstanceGroup group) {
    if (group.slices() != null) {
      return group.askedAnchor();
    }
    return group.isRewritten() || group.isGlobal() ? group.firstRead() : 0;
  }

  private void prepare(InstanceGroup group) {
    for (int slot = 0; slot < group.rules.length; slot++) {
      RulePlan rule = group.isAbandoned(slot, plans) ? null : group.rules[slot];
      for (int i = 0; rule != null && i < rule.requests().length; i++) {
        merge(rule.requests()[i], group);
      }
    }
    long from = firstAsked(group);
    for (int i = 0; i < joins.size(); i++) {
      Join join = joins.get(i);
      NodeSet nodes = nodesOf(group, join);
      if (group.isGlobal()) {
        for (NodeSet some : routes.byPartition(nodes)) {
          request(group, join, wanted.get(i), some, from);
        }
      } else {
        request(group, join, wanted.get(i), nodes, from);
      }
    }
    joins.clear();
    wanted.clear();
  }

  private void flush() {
    obligations.requestAll(prepared);
    prepared = new ArrayList<>(prepared.size());
    joins = new ArrayList<>();
    wanted = new ArrayList<>();
  }

  private boolean canTravel(Subformula part, InstanceGroup group) {
    return !isCutShort(part, group.anchor)
        && part.rules().stream().noneMatch(rule -> plans.isAbandonedElsewhere(group.plan, rule))
        && !routes.isLocal(nodesOf(group, part.join()))
        && Arrays.stream(part.body().requests())
            .noneMatch(each -> laggingNodes.containsAny(nodesOf(group, each.join())));
  }

  /**
   * A window that lies before epoch 0 needs no answer, so it must not wait for a node that is away.
   */
  private static boolean isCutShort(Subformula part, long anchor) {
    return anchor < EARLY_EPOCHS && anchor + part.body().reach().first() < 0;
  }

  private void merge(RulePlan.Request request, InstanceGroup group) {
    int id = request.join().id();
    positions = id < positions.length ? positions : Arrays.copyOf(positions, 2 * id + 1);
    int at = positions[id];
    if (at >= joins.size() || !joins.get(at).equals(request.join())) {
      positions[id] = joins.size();
      joins.add(request.join());
      wanted.add(request.template());
    } else {
      wanted.set(at, templates.merge(wanted.get(at), request.template(), group.plan));
    }
  }

  private NodeSet nodesOf(InstanceGroup group, Join join) {
    NodeSet named = join.named();
    return named != null ? named : singletons[group.nodeOf(join.place())];
  }

  private void request(InstanceGroup group, Join join, Template whole, NodeSet nodes, long from) {
    SlicedWindow slices = group.slices();
    Template template = slices == null ? whole : slices.narrow(join, whole);
    NodeSet near = nodes;
    if (group instanceof Scout scout) {
      NodeSet absent = nodes.filter(scout::passesOver);
      if (absent != null) {
        obligations.park(group, join, template, absent, from).obligation.isPassedOver = true;
        near = nodes.filter(node -> !scout.passesOver(node));
      }
    } else if (!laggingNodes.isEmpty() && group.mayBeSpilled() && template.formula() == null) {
      long first = Math.max(from, Obligation.usualFrom(template, group.askedAnchor()));
      LaggingNodes.Split split = laggingNodes.split(nodes, first);
      if (split != null) {
        spillStore.park(obligations.park(group, join, template, split.far(), from));
        near = split.near();
      }
    }
    if (near != null) {
      prepared.add(obligations.prepare(group, join, template, near, from));
    }
  }
}
