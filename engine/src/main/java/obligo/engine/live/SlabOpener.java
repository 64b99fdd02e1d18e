package obligo.engine.live;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import obligo.engine.shapes.Outlook;
import obligo.engine.shapes.Outlooks;
import obligo.engine.shapes.Shapes;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Need;

/** Fills one slab after another with instances, and links them to their obligations. */
final class SlabOpener {
  private final SlabAsker asker;
  private final Repeats twins = new Repeats();

  /** For each lookup of the current event's instances, where it is in the shapes. */
  private int[] lookups = {};

  /** For each of those, its obligation. */
  private int[] obligations = {};

  /** Those that read anything. Each has its ask above its place in those arrays. */
  private long[] byAsk = {};

  SlabOpener(LiveContext context, Inbox inbox) {
    asker = new SlabAsker(context, inbox);
  }

  void begin(int instances, int allLookups) {
    asker.beginSlab(allLookups);
    twins.reset(instances / 4);
  }

  /** Adds those of some instances that have a shape, which {@code shapeOf} gives for each. */
  void open(Slab slab, Chosen chosen, int[] shapeOf) {
    slab.beginEpoch(chosen.declared);
    for (int first = 0, end; first < chosen.size(); first = end) {
      end = first + 1;
      while (end < chosen.size() && chosen.entry(end) == chosen.entry(first)) {
        end++;
      }
      openEntry(slab, chosen, shapeOf, first, end);
    }
  }

  /** Asks all that the slab's instances need. */
  void send(boolean isOverdue) {
    asker.send(isOverdue);
  }

  private void openEntry(Slab slab, Chosen chosen, int[] shapeOf, int first, int end) {
    long epoch = chosen.declared.epoch();
    int entry = chosen.entry(first);
    int index = chosen.declared.index(entry);
    Event trigger = chosen.events.get(index);
    int firstNew = asker.size();
    asker.beginEvent(trigger, epoch, index);
    ask(slab, epoch, listLookups(slab.shapes, epoch, shapeOf, first, end));
    for (int at = first, from = 0; at < end; at++) {
      if (shapeOf[at] != Shapes.NONE) {
        int instance =
            slab.add(entry, chosen.slot(at), index, chosen.rule(at), shapeOf[at], trigger);
        if (!joinATwin(slab, instance, from, firstNew)) {
          link(slab, instance, from);
        }
        from += slab.shapes.slots(shapeOf[at]);
      }
    }
  }

  /** Returns how many of them read anything. */
  private int listLookups(Shapes shapes, long epoch, int[] shapeOf, int first, int end) {
    int reading = 0;
    for (int at = first, count = 0; at < end; at++) {
      int slots = shapeOf[at] == Shapes.NONE ? 0 : shapes.slots(shapeOf[at]);
      if (count + slots > lookups.length) {
        lookups = IntArrays.grow(lookups, count + slots);
        obligations = IntArrays.grow(obligations, lookups.length);
        byAsk = LongArrays.grow(byAsk, lookups.length);
      }
      for (int slot = 0; slot < slots; slot++, count++) {
        int lookup = Shapes.lookup(shapeOf[at], slot);
        lookups[count] = lookup;
        obligations[count] = Slab.NONE;
        if (shapes.firstRead(lookup, epoch) <= shapes.lastRead(lookup, epoch)) {
          byAsk[reading++] = (long) shapes.askNumber(lookup) << Integer.SIZE | count;
        }
      }
    }
    if (reading > 1) {
      Arrays.sort(byAsk, 0, reading);
    }
    return reading;
  }

  /** Merges the lookups of each ask into one obligation. */
  private void ask(Slab slab, long epoch, int count) {
    Shapes shapes = slab.shapes;
    for (int first = 0, end; first < count; first = end) {
      int ask = (int) (byAsk[first] >>> Integer.SIZE);
      int lookup = lookups[(int) byAsk[first]];
      long from = shapes.first(lookup);
      long to = shapes.last(lookup);
      Need need = shapes.need(lookup);
      boolean isDueAtEnd = shapes.isDueAtEnd(lookup);
      for (end = first + 1; end < count && byAsk[end] >>> Integer.SIZE == ask; end++) {
        lookup = lookups[(int) byAsk[end]];
        need = shapes.need(lookup).compareTo(need) > 0 ? shapes.need(lookup) : need;
        if (need == Need.ANY && (from != shapes.first(lookup) || to != shapes.last(lookup))) {
          // One match might lie in only one of two windows.
          need = Need.EPOCHS;
        }
        isDueAtEnd &= shapes.isDueAtEnd(lookup) && to == shapes.last(lookup);
        from = Math.min(from, shapes.first(lookup));
        to = Math.max(to, shapes.last(lookup));
      }
      int obligation =
          asker.add(
              slab,
              shapes.ask(ask),
              need,
              Math.max(0, epoch + from),
              Epochs.plus(epoch, to),
              isDueAtEnd);
      for (int at = first; at < end; at++) {
        obligations[(int) byAsk[at]] = obligation;
      }
    }
  }

  /** Looks for an instance of the same rule and epoch that reads the very same obligations. */
  private boolean joinATwin(Slab slab, int instance, int from, int firstNew) {
    int slots = slab.shapes.slots(slab.shape(instance));
    long hash = slab.rule(instance) + (slab.epochOf(instance) << Integer.SIZE);
    for (int slot = 0; slot < slots; slot++) {
      if (obligations[from + slot] >= firstNew || obligations[from + slot] == Slab.NONE) {
        return false;
      }
      hash = HashCommon.mix(hash) + obligations[from + slot];
    }
    hash = HashCommon.mix(hash);
    int other = twins.get(hash);
    boolean isTwin =
        other != Slab.NONE
            && !slab.shapes.readsTrigger(slab.shape(instance))
            && slab.rule(other) == slab.rule(instance)
            && slab.epochOf(other) == slab.epochOf(instance);
    for (int slot = 0; isTwin && slot < slots; slot++) {
      int link = slab.firstLink(other) + slot;
      isTwin =
          asker.batchOf(obligations[from + slot]).equals(slab.batchOf(link))
              && asker.rowOf(obligations[from + slot]) == slab.obligationOf(link);
    }
    if (isTwin) {
      slab.makeTwinOf(other);
    } else {
      twins.put(hash, instance);
    }
    return isTwin;
  }

  private void link(Slab slab, int instance, int from) {
    Shapes shapes = slab.shapes;
    int shape = slab.shape(instance);
    int slots = shapes.slots(shape);
    boolean hasOutlook = shapes.hasOutlooksAt(shape, slab.epochOf(instance));
    for (int slot = 0; slot < slots; slot++) {
      hasOutlook &= obligations[from + slot] != Slab.NONE;
    }
    long outlook = hasOutlook ? shapes.outlooks.of(shapes.form(shape), Outlooks.SILENCE) : 0;
    for (int slot = 0; slot < slots; slot++) {
      int link = slab.addLink(lookups[from + slot], Outlook.isMetBy(outlook, slot));
      int obligation = obligations[from + slot];
      if (obligation != Slab.NONE) {
        asker.batchOf(obligation).link(link, asker.rowOf(obligation));
      }
    }
    if (!hasOutlook) {
      slab.wakeForTheEvaluator(instance);
    } else if (Glance.at(slab, instance, outlook) != Glance.ASLEEP) {
      slab.wake(instance);
    }
  }
}
