package obligo.engine.durable.owner;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import obligo.engine.durable.rows.Source;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.Query;
import obligo.protocol.Frontier;
import obligo.protocol.Matches;

/**
 * Gives a stored row the matches that it lacks. They may come again if they came ahead of their
 * cursor, or if the row is asked again.
 *
 * <p>A repeat about a state is not simply dropped. A node that has lost its journal says that the
 * state is unknown where it once told a value, and afterwards tells only of changes to that. So
 * what the row has heard stands, but it goes on from the last value that was repeated.
 */
final class RepeatFilter {
  private static final int NONE = -1;

  private final InstanceTable instances;
  private final AskedSources sources;
  private final StoredInstance instance;

  /** By slot and node, the row's newest match among the first so many. */
  private final Long2IntMap newest = new Long2IntOpenHashMap(2);

  private int noted;

  /** By slot and node, the last value of a state that it has given the row. */
  private final Long2IntMap given = new Long2IntOpenHashMap(0);

  RepeatFilter(InstanceTable instances, AskedSources sources, StoredInstance instance) {
    this.instances = instances;
    this.sources = sources;
    this.instance = instance;
    newest.defaultReturnValue(NONE);
  }

  /** Takes the matches of one news. Of a state's values in one epoch, the last counts. */
  void add(Matches news, Frontier heard) {
    Matches own = instance.matches;
    for (; noted < own.size(); noted++) {
      newest.mergeInt(
          StoredInstance.slotAndNode(own, noted),
          noted,
          (one, other) -> own.epoch(other) < own.epoch(one) ? one : other);
    }
    Long2IntMap lastRepeats = lastRepeatsIn(news, heard);
    for (int at = 0; at < news.size(); at++) {
      Lookup lookup = instances.lookupOfTag(instance, news.obligation(at));
      if (lookup == null
          || !sources.verify(instance, lookup, news.witness(at))
          || instance.isSatisfied(lookup, news.epoch(at))) {
        continue;
      }
      long first = firstNewEpoch(lookup, news.node(at), heard);
      if (news.epoch(at) >= first) {
        take(lookup, news, at, news.epoch(at));
      } else if (lastRepeats.get(StoredInstance.slotAndNode(news, at)) == at
          && first <= Math.min(instance.to(lookup), Epochs.MAX)
          && news.value(at) != lastValue(lookup, news.node(at))) {
        take(lookup, news, at, first);
      }
    }
  }

  /** By slot and node, of the states. */
  private Long2IntMap lastRepeatsIn(Matches news, Frontier heard) {
    var lasts = new Long2IntOpenHashMap(0);
    lasts.defaultReturnValue(NONE);
    for (int at = 0; at < news.size(); at++) {
      Lookup lookup = instances.lookupOfTag(instance, news.obligation(at));
      if (lookup != null
          && lookup.query() instanceof Query.States
          && news.epoch(at) < firstNewEpoch(lookup, news.node(at), heard)) {
        lasts.put(StoredInstance.slotAndNode(news, at), at);
      }
    }
    return lasts;
  }

  private long firstNewEpoch(Lookup lookup, int node, Frontier heard) {
    int known = newest.get(StoredInstance.slotAndNode(lookup.slot(), node));
    long last = known == NONE ? -1 : instance.matches.epoch(known);
    long through = heard.at(node % Source.FIRST_SHARE);
    return Math.max(through + 1, lookup.query() instanceof Query.States ? last : last + 1);
  }

  private long lastValue(Lookup lookup, int node) {
    int known = newest.get(StoredInstance.slotAndNode(lookup.slot(), node));
    return known == NONE ? Matches.OFF : instance.matches.value(known);
  }

  /** A value that a state has already is left out, so that its row is not written again. */
  private void take(Lookup lookup, Matches news, int at, long epoch) {
    if (lookup.query() instanceof Query.States) {
      long place = StoredInstance.slotAndNode(lookup.slot(), news.node(at));
      int was = given.getOrDefault(place, (int) lastValue(lookup, news.node(at)));
      if (news.value(at) == was) {
        return;
      }
      given.put(place, (int) news.value(at));
    } else if (sources.waiting().keeps(instance, lookup, news, at)) {
      return;
    }
    instance.isChanged = true;
    instances
        .reports()
        .addMatch(instance, lookup.slot(), news.node(at), epoch, news.value(at), news.report(at));
  }
}
