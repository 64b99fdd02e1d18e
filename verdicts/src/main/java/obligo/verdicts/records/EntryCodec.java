package obligo.verdicts.records;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.verdicts.coding.Coder;
import obligo.verdicts.coding.Odds;
import obligo.verdicts.coding.Spread;
import obligo.verdicts.docket.Page;
import obligo.verdicts.docket.Report;
import obligo.verdicts.triggers.Axis;
import obligo.verdicts.triggers.Triggers;

/**
 * The entries of a node's new pages, under one version. An entry is its event's index and its list
 * of rules. A list that has come before is named by its number in a dictionary. Any other travels
 * as the event's type and cells: the reader has the same triggers, and looks the rules up.
 */
public final class EntryCodec {
  private static final int SIZE = 0;
  private static final int SKIPPED = 1;
  private static final int CELL = 2;

  /** Longer runs of events that trigger nothing are coded as numbers. */
  private static final int USUAL_SKIPS = 16;

  private final Triggers triggers;
  private final Odds numbers = new Odds(3 * Coder.NUMBER_CONTEXTS);
  private final Spread skips = new Spread(USUAL_SKIPS);
  private final Odds inDictionary = new Odds(1);
  private final RuleListDictionary dictionary = new RuleListDictionary();
  private final Odds types;

  /** For each type and axis. */
  private final Spread[][] spreads;

  private final int[][] cellCounts;
  private final Page.Builder builder = new Page.Builder();

  EntryCodec(Triggers triggers) {
    this.triggers = triggers;
    types = new Odds(Coder.symbolContexts(triggers.types()));
    cellCounts = new int[triggers.types()][];
    spreads = new Spread[triggers.types()][];
    for (int type = 0; type < spreads.length; type++) {
      cellCounts[type] = Arrays.stream(triggers.axes(type)).mapToInt(Axis::cells).toArray();
      spreads[type] =
          Arrays.stream(cellCounts[type])
              .mapToObj(cells -> new Spread(Math.min(cells, Spread.MOST_SYMBOLS)))
              .toArray(Spread[]::new);
    }
  }

  Triggers triggers() {
    return triggers;
  }

  void write(Coder coder, Report.Declaration declaration) {
    Page page = declaration.page();
    int[] rules = page.entries().rules();
    int[] firstRule = page.entries().firstRule();
    IntList cells = declaration.cells();
    dictionary.prefetch(page.size());
    coder.number(numbers, SIZE, Page.MAX_ENTRIES, page.size() - 1);
    for (int entry = 0, at = 0; entry < page.size(); entry++) {
      int before = entry == 0 ? -1 : page.index(entry - 1);
      skipped(coder, before, page.index(entry) - before - 1);
      int type = cells.getInt(at++);
      int number = dictionary.find(rules, firstRule[entry], firstRule[entry + 1]);
      if (coder.flag(inDictionary, 0, number != RuleListDictionary.ABSENT)) {
        dictionary.code(coder, number);
      } else {
        coder.symbol(types, 0, spreads.length, type);
        for (int axis = 0; axis < spreads[type].length; axis++) {
          cell(coder, type, axis, cells.getInt(at + axis));
        }
        dictionary.add(rules, firstRule[entry], firstRule[entry + 1]);
      }
      at += spreads[type].length;
    }
  }

  Page.Builder read(Coder coder) {
    if (triggers.types() == 0) {
      throw new BadInput("it has an event, but none is declared");
    }
    int size = 1 + (int) coder.number(numbers, SIZE, Page.MAX_ENTRIES, 0);
    dictionary.prefetch(size);
    int index = -1;
    for (int left = size; left > 0; left--) {
      index += 1 + skipped(coder, index, 0);
      if (coder.flag(inDictionary, 0, false)) {
        dictionary.addEntry(builder, index, dictionary.code(coder, 0));
      } else {
        readCells(coder, index);
      }
    }
    return builder;
  }

  private void readCells(Coder coder, int index) {
    int type = coder.symbol(types, 0, spreads.length, 0);
    int[] cells = new int[spreads[type].length];
    for (int axis = 0; axis < cells.length; axis++) {
      cells[axis] = cell(coder, type, axis, 0);
    }
    int count = triggers.find(type, cells, 0);
    if (count == 0) {
      throw new BadInput("it has an event that triggers no rule");
    }
    builder.add(index, triggers.found(), 0, count);
    dictionary.add(triggers.found(), 0, count);
  }

  void save(ByteWriter out) {
    dictionary.save(out);
    numbers.save(out);
    skips.save(out);
    inDictionary.save(out);
    types.save(out);
    Arrays.stream(spreads).flatMap(Arrays::stream).forEach(each -> each.save(out));
  }

  void load(ByteReader in) {
    dictionary.load(in, triggers.version().ruleSet().rules().size());
    numbers.load(in);
    skips.load(in);
    inDictionary.load(in);
    types.load(in);
    Arrays.stream(spreads).flatMap(Arrays::stream).forEach(each -> each.load(in));
  }

  private int cell(Coder coder, int type, int axis, int cell) {
    return upTo(coder, spreads[type][axis], CELL, cellCounts[type][axis] - 1, cell);
  }

  private int skipped(Coder coder, int lastIndex, int skipped) {
    return upTo(coder, skips, SKIPPED, Integer.MAX_VALUE - 2L - lastIndex, skipped);
  }

  /** The spread's last symbol stands for all values from there on, which a number tells apart. */
  private int upTo(Coder coder, Spread spread, int kind, long max, int value) {
    int last = spread.symbols() - 1;
    int symbol = coder.symbol(spread, Math.min(value, last));
    if (symbol > max) {
      throw new BadInput("it has more events than an epoch can");
    }
    return symbol < last || max == last
        ? symbol
        : last + (int) coder.number(numbers, kind, max - last, value - last);
  }
}
