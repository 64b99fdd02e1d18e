package obligo.protocol;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.protocol.Lasting.Tag;

/**
 * Codes the frames of {@link Lasting}: a byte for the kind, and then the fields.
 *
 * <pre>
 * tag = step of epoch, entry, rule, slot
 * </pre>
 */
final class LastingCodec {
  private static final int RESUME = 0;
  private static final int RESUMED = 1;
  private static final int KEEP = 2;
  private static final int RELEASE = 3;
  private static final int SAVED = 4;
  private static final int NEWS = 5;
  private static final int RELEASED = 6;

  private final ObligationsCodec obligations;
  private final AnswersCodec answers;

  LastingCodec(ObligationsCodec obligations, AnswersCodec answers) {
    this.obligations = obligations;
    this.answers = answers;
  }

  void write(MessageWriter message, Lasting frame) {
    ByteWriter out = message.bytes;
    switch (frame) {
      case Lasting.Resume(var cursor) -> {
        out.writeByte(RESUME);
        out.writeVarint(cursor.mark());
        write(out, cursor.end(), 0);
        EpochCoding.write(out, cursor.through());
      }
      case Lasting.Resumed(boolean kept, long mark) -> {
        out.writeByte(RESUMED);
        out.writeBool(kept);
        out.writeVarint(mark);
      }
      case Lasting.Keep(var batch, var tags) -> write(message, KEEP, batch, tags);
      case Lasting.Release(var batch, var tags) -> write(message, RELEASE, batch, tags);
      case Lasting.Released _ -> out.writeByte(RELEASED);
      case Lasting.Saved(long through) -> {
        out.writeByte(SAVED);
        EpochCoding.write(out, through);
      }
      case Lasting.News(long mark, var news, var tags) -> {
        out.writeByte(NEWS);
        out.writeVarint(mark);
        answers.write(message, news);
        write(out, tags);
      }
    }
  }

  Lasting read(MessageReader message) {
    ByteReader in = message.bytes;
    int kind = in.readByte();
    return switch (kind) {
      case RESUME ->
          new Lasting.Resume(
              new Lasting.Cursor(in.readVarint(), readId(in, 0), EpochCoding.read(in)));
      case RESUMED -> new Lasting.Resumed(in.readBool(), in.readVarint());
      case KEEP, RELEASE -> {
        Obligations batch = obligations.read(message);
        List<Tag> tags = readTags(in);
        if (tags.isEmpty() || tags.size() != batch.size()) {
          throw in.bad("a batch of lasting obligations is empty, or lacks a tag for each");
        }
        yield kind == KEEP ? new Lasting.Keep(batch, tags) : new Lasting.Release(batch, tags);
      }
      case RELEASED -> new Lasting.Released();
      case SAVED -> new Lasting.Saved(EpochCoding.read(in));
      case NEWS -> readNews(message);
      default -> throw in.bad("a frame about lasting obligations is of an unknown kind");
    };
  }

  private Lasting.News readNews(MessageReader message) {
    ByteReader in = message.bytes;
    var news = new Lasting.News(in.readVarint(), answers.read(message), readTags(in));
    for (int row = 0; row < news.answers().matches().size(); row++) {
      if (news.answers().matches().obligation(row) >= news.tags().size()) {
        throw in.bad("a match has no tag");
      }
    }
    return news;
  }

  private void write(MessageWriter out, int kind, Obligations batch, List<Tag> tags) {
    out.bytes.writeByte(kind);
    obligations.write(out, batch, 0, RowOrder.AS_IS);
    write(out.bytes, tags);
  }

  private static void write(ByteWriter out, List<Tag> tags) {
    out.writeVarint(tags.size());
    long epoch = 0;
    for (Tag tag : tags) {
      write(out, tag.instance(), epoch);
      out.writeVarint(tag.slot());
      epoch = tag.instance().epoch();
    }
  }

  private static List<Tag> readTags(ByteReader in) {
    List<Tag> tags = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      tags.add(
          new Tag(
              readId(in, tags.isEmpty() ? 0 : tags.getLast().instance().epoch()), in.readInt()));
    }
    return tags;
  }

  private static void write(ByteWriter out, InstanceId id, long nearEpoch) {
    out.writeZigzag(id.epoch() - nearEpoch);
    out.writeVarint(id.entry());
    out.writeVarint(id.rule());
  }

  private static InstanceId readId(ByteReader in, long nearEpoch) {
    return new InstanceId(EpochCoding.readNear(in, nearEpoch), in.readInt(), in.readInt());
  }
}
