package obligo.planner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;

/** The exact values of a key, or of a query's arguments. Nobody changes the arrays. */
public record Values(long[] words, String[] texts) {
  public static final Values NONE = new Values(new long[0], Event.NO_TEXTS);

  /** Collects values. It can be used again after each {@link #build}. */
  public static final class Builder implements ValueSink {
    private final LongArrayList words = new LongArrayList();
    private final List<String> texts = new ArrayList<>();

    @Override
    public void word(long word) {
      words.add(word);
    }

    @Override
    public void text(String text) {
      texts.add(text);
    }

    /** Where the next value of such a field would be. */
    int nextSlot(Field field) {
      return field.type() == FieldType.TEXT ? texts.size() : words.size();
    }

    public Values build() {
      Values values = new Values(words.toLongArray(), texts.toArray(Event.NO_TEXTS));
      words.clear();
      texts.clear();
      return values;
    }
  }

  public boolean isEmpty() {
    return words.length + texts.length == 0;
  }

  Event asEvent() {
    return new Event(Event.UNDECLARED.type(), words, texts);
  }

  public void write(ByteWriter out) {
    out.writeVarint(words.length);
    Arrays.stream(words).forEach(out::writeZigzag);
    out.writeVarint(texts.length);
    Arrays.stream(texts).forEach(out::writeText);
  }

  public static Values read(ByteReader in) {
    int count = in.readCount();
    long[] words = count == 0 ? NONE.words : new long[count];
    Arrays.setAll(words, _ -> in.readZigzag());
    count = in.readCount();
    String[] texts = count == 0 ? NONE.texts : new String[count];
    Arrays.setAll(texts, _ -> in.readText());
    return new Values(words, texts);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Values that
        && Arrays.equals(words, that.words)
        && Arrays.equals(texts, that.texts);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(words) + Arrays.hashCode(texts);
  }

  @Override
  public String toString() {
    return Arrays.toString(words) + Arrays.toString(texts);
  }
}
