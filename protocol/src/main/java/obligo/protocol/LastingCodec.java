package obligo.protocol;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.protocol.Lasting.Filter.Change;
import obligo.protocol.Lasting.Tag;

/** Codes the frames of {@link Lasting}: a byte for the kind, and then the fields. */
final class LastingCodec {
  private static final int RESUME = 0;
  private static final int RESUMED = 1;
  private static final int KEEP = 2;
  private static final int RELEASE = 3;
  private static final int SAVED = 4;
  private static final int NEWS = 5;
  private static final int RELEASED = 6;
  private static final int OF_SHARE = 7;
  private static final int REST = 8;
  private static final int NEWS_OF_SEVERAL = 9;
  private static final int KEEP_AGAIN = 10;
  private static final int HOW_FAR = 11;
  private static final int SO_FAR = 12;
  private static final int LEFT_OUT = 13;
  private static final int BACK = 14;
  private static final int TAKEN = 15;
  private static final int DUE = 16;
  private static final int MISTAKEN = 17;
  private static final int TAKES_PREFIXES = 18;
  private static final int NEEDS_WHOLE_KEYS = 19;
  private static final int DIVIDE = 20;
  private static final int FILTER = 21;
  private static final int FILTERING = 22;

  /** So the sum over all owners cannot overflow. */
  private static final long MOST_OPEN = 1L << 42;

  private final ObligationsCodec obligations;
  private final AnswersCodec answers;
  private final Odds haveWitnesses = new Odds();
  private final Odds repeatWitnesses = new Odds();

  LastingCodec(ObligationsCodec obligations, AnswersCodec answers) {
    this.obligations = obligations;
    this.answers = answers;
  }

  void write(MessageWriter message, Lasting frame) {
    ByteWriter out = message.bytes;
    switch (frame) {
      case Lasting.OfShare(int number, var inner) -> {
        out.writeByte(OF_SHARE);
        out.writeVarint(number);
        write(message, inner);
      }
      case Lasting.HowFar _ -> out.writeByte(HOW_FAR);
      case Lasting.SoFar(long epoch) -> {
        out.writeByte(SO_FAR);
        EpochCoding.write(out, epoch);
      }
      case Lasting.Filter filter -> write(out, filter);
      case Lasting.Filtering(int number, long epoch, long withheld) -> {
        out.writeByte(FILTERING);
        out.writeVarint(number);
        EpochCoding.write(out, epoch);
        out.writeVarint(withheld);
      }
      case Lasting.Back _ -> out.writeByte(BACK);
      case Lasting.LeftOut(int member) -> {
        out.writeByte(LEFT_OUT);
        out.writeVarint(member);
      }
      case Lasting.Rest _ -> out.writeByte(REST);
      case Lasting.Resume(var cursor, var share) -> {
        out.writeByte(RESUME);
        out.writeVarint(cursor.mark());
        write(out, cursor.end());
        cursor.through().write(out);
        if (share != null) {
          share.write(out);
          out.writeVarint(cursor.leftOut().size());
          new TreeMap<>(cursor.leftOut())
              .forEach(
                  (member, from) -> {
                    out.writeVarint(member);
                    write(out, from);
                  });
        }
      }
      case Lasting.Resumed(boolean kept, long mark) -> {
        out.writeByte(RESUMED);
        out.writeBool(kept);
        out.writeVarint(mark);
      }
      case Lasting.Keep(var batch, var tags, boolean isRepeated) ->
          write(message, isRepeated ? KEEP_AGAIN : KEEP, batch, tags);
      case Lasting.Release(var batch, var tags) -> write(message, RELEASE, batch, tags);
      case Lasting.Released _ -> out.writeByte(RELEASED);
      case Lasting.Saved(var end, var through, long open) -> {
        out.writeByte(SAVED);
        write(out, end);
        through.write(out);
        out.writeVarint(open);
      }
      case Lasting.Due(long ofAll, long ofAny) -> {
        out.writeByte(DUE);
        EpochCoding.write(out, ofAll);
        EpochCoding.write(out, ofAny);
      }
      case Lasting.Mistaken _ -> out.writeByte(MISTAKEN);
      case Lasting.TakesPrefixes(long from) -> {
        out.writeByte(TAKES_PREFIXES);
        EpochCoding.write(out, from);
      }
      case Lasting.NeedsWholeKeys _ -> out.writeByte(NEEDS_WHOLE_KEYS);
      case Lasting.Divide(int parts) -> {
        out.writeByte(DIVIDE);
        out.writeVarint(Integer.numberOfTrailingZeros(parts));
      }
      case Lasting.Taken(int weight) -> {
        out.writeByte(TAKEN);
        out.writeVarint(weight);
      }
      case Lasting.News(
              long mark,
              int included,
              var through,
              var news,
              var tags,
              var witnesses) -> {
        out.writeByte(through.nodes() == 1 ? NEWS : NEWS_OF_SEVERAL);
        out.writeVarint(mark);
        if (mark != Lasting.Cursor.NO_MARK) {
          out.writeVarint(included);
        }
        answers.write(message, news);
        if (through.nodes() > 1) {
          through.write(out);
        }
        TagsCodec.write(out, tags);
        write(message, witnesses);
      }
    }
  }

  /** Several rules often ask about one key, so neighbours share their witness. */
  private void write(MessageWriter out, LongList witnesses) {
    long last = Matches.NO_WITNESS;
    for (long witness : witnesses) {
      if (out.flag(haveWitnesses, witness != Matches.NO_WITNESS)
          && !out.flag(repeatWitnesses, witness == last)) {
        out.bits(witness, Long.SIZE);
        last = witness;
      }
    }
  }

  private LongList readWitnesses(MessageReader in, int count) {
    var witnesses = new LongArrayList(count);
    for (long last = Matches.NO_WITNESS; witnesses.size() < count; ) {
      boolean hasOne = in.flag(haveWitnesses);
      last = hasOne && !in.flag(repeatWitnesses) ? in.bits(Long.SIZE) : last;
      witnesses.add(hasOne ? last : Matches.NO_WITNESS);
    }
    return witnesses;
  }

  Lasting read(MessageReader message) {
    ByteReader in = message.bytes;
    int kind = in.readByte();
    return kind == OF_SHARE
        ? new Lasting.OfShare(in.readInt(), read(message, in.readByte()))
        : read(message, kind);
  }

  private Lasting read(MessageReader message, int kind) {
    ByteReader in = message.bytes;
    return switch (kind) {
      case RESUME -> readResume(in);
      case HOW_FAR -> new Lasting.HowFar();
      case SO_FAR -> new Lasting.SoFar(EpochCoding.read(in));
      case FILTER -> readFilter(in);
      case FILTERING ->
          new Lasting.Filtering(
              in.readInt(), EpochCoding.read(in), in.readAtMost(Long.MAX_VALUE / 2));
      case BACK -> new Lasting.Back();
      case LEFT_OUT -> new Lasting.LeftOut(in.readInt());
      case REST -> new Lasting.Rest();
      case RESUMED -> new Lasting.Resumed(in.readBool(), in.readVarint());
      case KEEP, KEEP_AGAIN, RELEASE -> {
        Obligations batch = obligations.read(message);
        List<Tag> tags = TagsCodec.read(in);
        if (tags.isEmpty() || tags.size() != batch.size()) {
          throw in.bad("a batch of lasting obligations is empty, or lacks a tag for each");
        }
        yield kind == RELEASE
            ? new Lasting.Release(batch, tags)
            : new Lasting.Keep(batch, tags, kind == KEEP_AGAIN);
      }
      case RELEASED -> new Lasting.Released();
      case SAVED -> new Lasting.Saved(readId(in), Frontier.read(in), in.readAtMost(MOST_OPEN));
      case DUE -> new Lasting.Due(EpochCoding.read(in), EpochCoding.read(in));
      case MISTAKEN -> new Lasting.Mistaken();
      case TAKES_PREFIXES -> new Lasting.TakesPrefixes(EpochCoding.read(in));
      case NEEDS_WHOLE_KEYS -> new Lasting.NeedsWholeKeys();
      case DIVIDE ->
          new Lasting.Divide(
              1 << in.readBelow(1 + Integer.numberOfTrailingZeros(Lasting.Share.MOST_PARTS)));
      case TAKEN -> new Lasting.Taken(in.readInt());
      case NEWS, NEWS_OF_SEVERAL -> readNews(message, kind);
      default -> throw in.bad("a frame about lasting obligations is of an unknown kind");
    };
  }

  private static void write(ByteWriter out, Lasting.Filter filter) {
    out.writeByte(FILTER);
    out.writeVarint(filter.number());
    out.writeVarint(filter.change().ordinal());
    out.writeVarint(filter.cells().size());
    int next = 0;
    for (int cell : filter.cells()) {
      out.writeVarint(cell - next);
      next = cell + 1;
    }
  }

  private static Lasting.Filter readFilter(ByteReader in) {
    int number = in.readInt();
    Change change = Change.values()[in.readBelow(Change.values().length)];
    var cells = new IntArrayList();
    for (int left = in.readCount(), next = 0; left > 0; left--) {
      next += in.readBelow((1 << Lasting.Filter.CELL_BITS) - next);
      cells.add(next++);
    }
    return new Lasting.Filter(number, change, cells);
  }

  private static Lasting.Resume readResume(ByteReader in) {
    Map<Integer, InstanceId> leftOut = new TreeMap<>();
    var cursor = new Lasting.Cursor(in.readVarint(), readId(in), Frontier.read(in), leftOut);
    Lasting.Share share = cursor.through().nodes() == 1 ? null : Lasting.Share.read(in);
    for (int left = share == null ? 0 : in.readCount(); left > 0; left--) {
      leftOut.put(in.readInt(), readId(in));
    }
    return new Lasting.Resume(cursor, share);
  }

  private Lasting.News readNews(MessageReader message, int kind) {
    ByteReader in = message.bytes;
    long mark = in.readVarint();
    int included = mark == Lasting.Cursor.NO_MARK ? 0 : in.readInt();
    Answers found = answers.read(message);
    Frontier through = kind == NEWS ? Frontier.of(found.coverage().through()) : Frontier.read(in);
    List<Tag> tags = TagsCodec.read(in);
    var news =
        new Lasting.News(mark, included, through, found, tags, readWitnesses(message, tags.size()));
    for (int row = 0; row < news.answers().matches().size(); row++) {
      if (news.answers().matches().obligation(row) >= news.tags().size()) {
        throw in.bad("a match has no tag");
      }
    }
    return news;
  }

  private void write(MessageWriter out, int kind, Obligations batch, List<Tag> tags) {
    out.bytes.writeByte(kind);
    obligations.writeWithOwnPrefixes(out, batch);
    TagsCodec.write(out.bytes, tags);
  }

  private static void write(ByteWriter out, InstanceId id) {
    EpochCoding.write(out, id.epoch());
    out.writeVarint(id.entry());
    out.writeVarint(id.rule());
  }

  private static InstanceId readId(ByteReader in) {
    return new InstanceId(EpochCoding.read(in), in.readInt(), in.readInt());
  }
}
