package obligo.planner;

import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.logic.FormulaCodec;
import obligo.logic.Formulas;
import obligo.logic.Residual;
import obligo.logic.SlotUse;

/**
 * The stored form of a residual. It names its slots by their content, so any plan of the same rule
 * can read it, however that numbers them.
 *
 * <pre>
 * | version 1 | epoch | count | so many names of slots, 16 bytes each | the formula over those |
 * </pre>
 */
public final class ResidualCodec {
  private static final int VERSION = 1;

  private ResidualCodec() {}

  public static void write(Residual residual, RulePlan rule, ByteWriter out) {
    List<Integer> slots =
        SlotUse.of(residual.formula(), 0, 0).stream().map(SlotUse::slot).distinct().toList();
    List<QueryName> names = rule.slotNames();
    out.writeByte(VERSION);
    out.writeVarint(residual.epoch());
    out.writeVarint(slots.size());
    slots.forEach(slot -> names.get(slot).write(out));
    FormulaCodec.write(Formulas.withSlots(residual.formula(), slots::indexOf), out);
  }

  /** Throws {@link obligo.model.BadInput} if the bytes are damaged, or are of another rule. */
  public static Residual read(ByteReader in, RulePlan rule) {
    int version = in.readByte();
    if (version != VERSION) {
      throw in.bad("a residual has version " + version + ", and this release reads " + VERSION);
    }
    List<QueryName> names = rule.slotNames();
    long epoch = in.readVarint();
    int[] slots = new int[in.readCount()];
    for (int stored = 0; stored < slots.length; stored++) {
      slots[stored] = names.indexOf(QueryName.read(in));
      if (slots[stored] < 0) {
        throw in.bad("a residual reads something that rule " + rule.source().name() + " does not");
      }
    }
    return new Residual(
        Formulas.withSlots(FormulaCodec.read(in, slots.length), stored -> slots[stored]), epoch);
  }
}
