package obligo.verdicts.records;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.verdicts.coding.BitModel;
import obligo.verdicts.coding.Coder;
import obligo.verdicts.coding.SymbolModel;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.Report;
import obligo.verdicts.pending.Selection;
import obligo.verdicts.triggers.PredicateClasses;
import obligo.verdicts.triggers.Triggers;

/**
 * Codes the entries of a node's new epochs, under one version of the rules. An entry is its event's
 * index and its list of rules. A list that has come before is named by its number in a dictionary.
 * Any other is sent as the event's type and predicate classes, from which the reader looks up the
 * same rules.
 */
public final class EntryCodec {
  private static final int SIZE = 0;
  private static final int SKIPPED = 1;
  private static final int CLASS_ID = 2;

  /** Longer runs of events that trigger nothing are coded as numbers. */
  private static final int USUAL_SKIPS = 16;

  private final Triggers triggers;
  private final BitModel numbers = new BitModel(3 * Coder.NUMBER_CONTEXTS);
  private final SymbolModel skips = new SymbolModel(USUAL_SKIPS);
  private final BitModel inDictionary = new BitModel(1);
  private final RuleListDictionary dictionary = new RuleListDictionary();
  private final BitModel types;

  /** For each type and dimension. */
  private final SymbolModel[][] symbolModels;

  private final int[][] classCounts;
  private final EpochInstances.Builder builder = new EpochInstances.Builder();

  EntryCodec(Triggers triggers) {
    this.triggers = triggers;
    types = new BitModel(Coder.symbolContexts(triggers.types()));
    classCounts = new int[triggers.types()][];
    symbolModels = new SymbolModel[triggers.types()][];
    for (int type = 0; type < symbolModels.length; type++) {
      classCounts[type] =
          Arrays.stream(triggers.dimensions(type)).mapToInt(PredicateClasses::classIds).toArray();
      symbolModels[type] =
          Arrays.stream(classCounts[type])
              .mapToObj(classIds -> new SymbolModel(Math.min(classIds, SymbolModel.MOST_SYMBOLS)))
              .toArray(SymbolModel[]::new);
    }
  }

  Triggers triggers() {
    return triggers;
  }

  void write(Coder coder, Report.Declaration declaration) {
    EpochInstances epochInstances = declaration.epochInstances();
    int[] rules = epochInstances.entries().rules();
    int[] firstRule = epochInstances.entries().firstRule();
    IntList classIds = declaration.classIds();
    int first = declaration.firstEntry();
    dictionary.prefetch(epochInstances.size() - first);
    coder.number(numbers, SIZE, EpochInstances.MAX_ENTRIES, epochInstances.size() - first - 1);
    for (int entry = first, at = 0; entry < epochInstances.size(); entry++) {
      int before = entry == first ? -1 : epochInstances.index(entry - 1);
      skipped(coder, before, epochInstances.index(entry) - before - 1);
      int type = classIds.getInt(at++);
      int number = dictionary.find(rules, firstRule[entry], firstRule[entry + 1]);
      if (coder.flag(inDictionary, 0, number != RuleListDictionary.ABSENT)) {
        dictionary.code(coder, number);
      } else {
        coder.symbol(types, 0, symbolModels.length, type);
        for (int dimension = 0; dimension < symbolModels[type].length; dimension++) {
          classId(coder, type, dimension, classIds.getInt(at + dimension));
        }
        dictionary.add(rules, firstRule[entry], firstRule[entry + 1]);
      }
      at += symbolModels[type].length;
    }
  }

  EpochInstances.Builder read(Coder coder, long epoch, Selection selection) {
    if (triggers.types() == 0) {
      throw new BadInput("it has an event, but none is declared");
    }
    int size = 1 + (int) coder.number(numbers, SIZE, EpochInstances.MAX_ENTRIES, 0);
    dictionary.prefetch(size);
    int index = -1;
    for (int left = size; left > 0; left--) {
      index += 1 + skipped(coder, index, 0);
      if (coder.flag(inDictionary, 0, false)) {
        dictionary.addEntry(builder, index, dictionary.code(coder, 0));
      } else {
        readClassIds(coder, epoch, index, selection);
      }
    }
    return builder;
  }

  private void readClassIds(Coder coder, long epoch, int index, Selection selection) {
    int type = coder.symbol(types, 0, symbolModels.length, 0);
    int[] classIds = new int[symbolModels[type].length];
    for (int dimension = 0; dimension < classIds.length; dimension++) {
      classIds[dimension] = classId(coder, type, dimension, 0);
    }
    int count = selection.find(triggers, epoch, type, classIds, 0);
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
    Arrays.stream(symbolModels).flatMap(Arrays::stream).forEach(each -> each.save(out));
  }

  void load(ByteReader in) {
    dictionary.load(in, triggers.version().ruleSet().rules().size());
    numbers.load(in);
    skips.load(in);
    inDictionary.load(in);
    types.load(in);
    Arrays.stream(symbolModels).flatMap(Arrays::stream).forEach(each -> each.load(in));
  }

  private int classId(Coder coder, int type, int dimension, int classId) {
    return upTo(
        coder, symbolModels[type][dimension], CLASS_ID, classCounts[type][dimension] - 1, classId);
  }

  private int skipped(Coder coder, int lastIndex, int skipped) {
    return upTo(coder, skips, SKIPPED, Integer.MAX_VALUE - 2L - lastIndex, skipped);
  }

  /** The model's last symbol stands for all values from there on, and is followed by a number. */
  private int upTo(Coder coder, SymbolModel model, int kind, long max, int value) {
    int last = model.symbols() - 1;
    int symbol = coder.symbol(model, Math.min(value, last));
    if (symbol > max) {
      throw new BadInput("it has more events than an epoch can");
    }
    return symbol < last || max == last
        ? symbol
        : last + (int) coder.number(numbers, kind, max - last, value - last);
  }
}
