package obligo.verdicts;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.verdicts.Message.Known;
import obligo.verdicts.Message.Version;

/**
 * What hubs of format level 1 logged to agree on the rules among themselves. Nothing sends these
 * any more. A partition reads them when it replays such a log: see {@link LevelOneReplay}.
 */
sealed interface LevelOneMessage {
  /** Opens an attempt at a change, and holds back the records beyond a margin or all of them. */
  record Prepare(int attempt, int version, int margin, boolean abandons)
      implements LevelOneMessage {}

  /** The attempt has made this version. */
  record Commit(int attempt, Version version) implements LevelOneMessage {}

  /** The attempt is over, and the log is at this version. */
  record Finish(int attempt, int version) implements LevelOneMessage {}

  /** Adds a version that this partition had lost in a restore. */
  record Adopt(Version version) implements LevelOneMessage {}

  /** No attempt will have its limit before this epoch. */
  record Promise(Known version, long epoch, long wanted) implements LevelOneMessage {}

  /** Every partition has promised so, and the epochs before this one may be logged. */
  record Advance(Known version, long epoch) implements LevelOneMessage {}

  /** The next leases skip a random number of fencing tokens. */
  record SkipTokens(long nonce) implements LevelOneMessage {}

  /** A hub's question, which changed nothing. */
  record Question() implements LevelOneMessage {}

  /** The reply to each step of an attempt. */
  record ChangeStatus(int attempt, int version, long limit) implements LevelOneMessage {}

  static LevelOneMessage read(int kind, ByteReader in) {
    return switch (kind) {
      case 7 -> new Question();
      case 12 -> new Prepare(in.readInt(), in.readInt(), in.readInt(), in.readBool());
      case 13 -> new Commit(in.readInt(), Message.readVersion(in));
      case 14 -> new Finish(in.readInt(), in.readInt());
      case 15 -> new ChangeStatus(in.readInt(), in.readInt(), Message.readEpoch(in));
      case 23 -> new SkipTokens(in.readLong());
      case 24 -> {
        var _ = in.readInt();
        var _ = in.readLong();
        yield new Question();
      }
      case 26 -> new Adopt(Message.readVersion(in));
      case 30 -> new Promise(Known.read(in), Message.readEpoch(in), Message.readEpoch(in));
      case 31 -> new Advance(Known.read(in), Message.readEpoch(in));
      default -> throw in.bad("no message about verdicts is of this kind");
    };
  }

  static void write(LevelOneMessage message, ByteWriter out) {
    if (!(message instanceof ChangeStatus(int attempt, int version, long limit))) {
      throw new IllegalArgumentException(message + " is only read");
    }
    Message.write(out, 15, attempt, version, limit);
  }
}
