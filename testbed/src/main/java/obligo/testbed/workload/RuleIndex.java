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
  private final Policy[] policies;
  private final Int2ObjectMap<IntList> byMerchant = new Int2ObjectOpenHashMap<>();
  private final Map<String, IntList> byCurrency = new HashMap<>();
  private final Map<String, IntList> byChannel = new HashMap<>();
  private final Int2ObjectMap<IntList> othersByType = new Int2ObjectOpenHashMap<>();

  RuleIndex(List<Policy> policies) {
    this.policies = policies.toArray(Policy[]::new);
    for (int rule = 0; rule < policies.size(); rule++) {
      listOf(policies.get(rule)).add(rule);
    }
  }

  Policy policy(int rule) {
    return policies[rule];
  }

  /** Replaces what {@code rules} holds. */
  void find(Event event, IntList rules) {
    rules.clear();
    keep(othersByType.getOrDefault(event.type(), IntList.of()), event, rules);
    if (event.type() == Events.HOLD) {
      keep(byMerchant.getOrDefault(Events.merchant(event), IntList.of()), event, rules);
      keep(byCurrency.getOrDefault(Events.currency(event), IntList.of()), event, rules);
      keep(byChannel.getOrDefault(Events.channel(event), IntList.of()), event, rules);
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

  private IntList listOf(Policy policy) {
    Narrowing narrowing = policy.narrowing();
    if (narrowing.merchant() != Narrowing.ANY_MERCHANT) {
      return byMerchant.computeIfAbsent(narrowing.merchant(), _ -> new IntArrayList());
    }
    if (narrowing.currency() != null) {
      return byCurrency.computeIfAbsent(narrowing.currency(), _ -> new IntArrayList());
    }
    if (narrowing.channel() != null) {
      return byChannel.computeIfAbsent(narrowing.channel().text, _ -> new IntArrayList());
    }
    return othersByType.computeIfAbsent(policy.family().trigger, _ -> new IntArrayList());
  }
}
