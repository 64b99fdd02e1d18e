package obligo.protocol;

import java.util.Arrays;
import obligo.planner.Values;

/** Codes the arguments and reports of one direction of a session. Short texts tend to repeat. */
final class ValuesCodec {
  private static final int SHORT_TEXT = 32;
  private static final int MOST_VALUES = 1 << 16;

  private final Dictionary<String> texts = new Dictionary<>(255);

  void write(MessageWriter out, Values values) {
    if (out.flag(values.equals(Values.NONE))) {
      return;
    }
    out.number(values.words().length);
    Arrays.stream(values.words()).forEach(out.bytes::writeZigzag);
    out.number(values.texts().length);
    for (String text : values.texts()) {
      if (out.flag(text.length() <= SHORT_TEXT)) {
        texts.write(out, text, out.bytes::writeText);
      } else {
        out.bytes.writeText(text);
      }
    }
  }

  Values read(MessageReader in) {
    if (in.flag()) {
      return Values.NONE;
    }
    long[] words = new long[(int) in.within(in.number(), 0, in.bytes.remaining())];
    Arrays.setAll(words, _ -> in.bytes.readZigzag());
    String[] all = new String[(int) in.within(in.number(), 0, MOST_VALUES)];
    Arrays.setAll(all, _ -> in.flag() ? texts.read(in, in.bytes::readText) : in.bytes.readText());
    return new Values(words, all);
  }
}
