package obligo.testbed.workload;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Event;

/** Finds the rules that an event triggers. */
final class RuleIndex {
  private static final Bands NO_RULES = new Bands();

  private final Policy[] policies;
  private final Int2ObjectMap<IntList> byMerchant = new Int2ObjectOpenHashMap<>();
  private final Map<String, Bands> byCurrency = new HashMap<>();
  private final Map<String, Bands> byChannel = new HashMap<>();
  private final Int2ObjectMap<Bands> othersByType = new Int2ObjectOpenHashMap<>();

  RuleIndex(List<Policy> policies) {
    this.policies = policies.toArray(Policy[]::new);
    for (int rule = 0; rule < policies.size(); rule++) {
      add(rule, policies.get(rule));
    }
  }

  Policy policy(int rule) {
    return policies[rule];
  }

  /** Replaces what {@code rules} holds. */
  void find(Event event, IntList rules) {
    rules.clear();
    keep(othersByType.getOrDefault(event.type(), NO_RULES).near(event), event, rules);
    if (event.type() == Events.HOLD) {
      keep(byMerchant.getOrDefault(Events.merchant(event), IntList.of()), event, rules);
      keep(byCurrency.getOrDefault(Events.currency(event), NO_RULES).near(event), event, rules);
      keep(byChannel.getOrDefault(Events.channel(event), NO_RULES).near(event), event, rules);
    }
  }

  private void keep(IntList candidates, Event event, IntList rules) {
    for (int place = 0; place < candidates.size(); place++) {
      int rule = candidates.getInt(place);
      if (policies[rule].narrowing().admits(event)) {
        rules.add(rule);
      }
    }
  }

  private void add(int rule, Policy policy) {
    Narrowing narrowing = policy.narrowing();
    if (narrowing.merchant() != Narrowing.ANY_MERCHANT) {
      byMerchant.computeIfAbsent(narrowing.merchant(), _ -> new IntArrayList()).add(rule);
    } else if (narrowing.currency() != null) {
      byCurrency.computeIfAbsent(narrowing.currency(), _ -> new Bands()).add(rule, narrowing);
    } else if (narrowing.channel() != null) {
      byChannel.computeIfAbsent(narrowing.channel().text, _ -> new Bands()).add(rule, narrowing);
    } else {
      othersByType.computeIfAbsent(policy.family().trigger, _ -> new Bands()).add(rule, narrowing);
    }
  }

  /** Rules by the amounts that they admit, in steps of a few percent. */
  private static final class Bands {
    private static final int STEPS_TO_AN_E = 32;
    private static final int STEPS = 16 * STEPS_TO_AN_E;

    private final Int2ObjectMap<IntList> byStep = new Int2ObjectOpenHashMap<>();

    void add(int rule, Narrowing narrowing) {
      for (int step = stepOf(narrowing.least()); step <= stepOf(narrowing.limit()); step++) {
        byStep.computeIfAbsent(step, _ -> new IntArrayList()).add(rule);
      }
    }

    IntList near(Event event) {
      return byStep.isEmpty()
          ? IntList.of()
          : byStep.getOrDefault(stepOf(Events.amount(event)), IntList.of());
    }

    private static int stepOf(long amount) {
      return (int) Math.min(STEPS, STEPS_TO_AN_E * Math.log1p((double) Math.max(0, amount)));
    }
  }
}
