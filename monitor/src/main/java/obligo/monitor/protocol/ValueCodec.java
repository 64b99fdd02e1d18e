package obligo.monitor.protocol;

import obligo.model.Field;
import obligo.monitor.plan.Constants;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import org.jspecify.annotations.Nullable;

/** Codes the values of fields, as words. */
final class ValueCodec {
  private static final int REMEMBERED = 128;

  private final MessageModel model;
  private final Plans plans;
  private final DictionaryCoder<Plan.WideValue> recent;

  ValueCodec(MessageModel model, Plans plans) {
    this.model = model;
    this.plans = plans;
    this.recent = new DictionaryCoder<>(model, MessageModel.Field.WIDE_VALUE, REMEMBERED);
  }

  /** Writes some {@linkplain Index#bit values} of the row at {@code at}, or reads into them. */
  void codeRow(int version, Index index, long fields, long[] rows, int at) {
    for (int position = 0; position < index.values().size(); position++) {
      if ((fields & Index.bit(position)) != 0) {
        code(version, index.values().get(position), rows, at + index.offset(position));
      }
    }
  }

  /** Writes the words at {@code at}, or reads into them. */
  void code(int version, Field field, long[] words, int at) {
    // Fields of one name mostly hold the same kind of value, whatever their event.
    int context = Math.floorMod(field.name().hashCode(), MessageModel.CONTEXTS - 3);
    if (Digests.width(field) == 1) {
      words[at] = model.signed(MessageModel.Field.NUMBER_VALUE, context, words[at]);
      return;
    }
    var given = model.reading() ? null : new Plan.WideValue(words[at], words[at + 1]);
    Plan.WideValue value = recent.code(context, given, each -> spell(version, context, each)).value;
    words[at] = value.high();
    words[at + 1] = value.low();
  }

  private Plan.WideValue spell(int version, int context, Plan.@Nullable WideValue value) {
    Constants constants = plans.constantsOf(version);
    int number = value == null ? 0 : constants.numberOf(value);
    if (model.flag(MessageModel.Flag.IS_CONSTANT, context, number >= 0)) {
      long coded = model.raw(MessageModel.bitsFor(constants.size()), number);
      model.require(coded < constants.size(), "a constant is unknown");
      return constants.get((int) coded);
    }
    return new Plan.WideValue(
        model.raw(Long.SIZE, value == null ? 0 : value.high()),
        model.raw(Long.SIZE, value == null ? 0 : value.low()));
  }
}
