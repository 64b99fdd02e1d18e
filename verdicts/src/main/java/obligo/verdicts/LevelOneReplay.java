package obligo.verdicts;

import static obligo.model.Epochs.FOREVER;

import java.util.function.Consumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.verdicts.LevelOneMessage.Adopt;
import obligo.verdicts.LevelOneMessage.Advance;
import obligo.verdicts.LevelOneMessage.ChangeStatus;
import obligo.verdicts.LevelOneMessage.Commit;
import obligo.verdicts.LevelOneMessage.Finish;
import obligo.verdicts.LevelOneMessage.Prepare;
import obligo.verdicts.LevelOneMessage.Promise;
import obligo.verdicts.LevelOneMessage.Question;
import obligo.verdicts.LevelOneMessage.SkipTokens;

/**
 * Replays the start of a log that format level 1 wrote, up to the first {@link Message.Begin}.
 * Partitions then changed the rules by a commit in two phases, which decided when records were held
 * back, and so in which order verdicts were logged. A replay must give the same order, so nothing
 * here may change.
 */
final class LevelOneReplay {
  private int attempt;
  private long attemptLimit = FOREVER;
  private boolean abandons;
  private long promised;
  private long horizon;

  LevelOneReplay(int partitions) {
    horizon = partitions == 1 ? FOREVER : 0;
  }

  /** The first epoch that no owner may declare yet. */
  long limit(Rulebook rulebook) {
    return Math.min(attemptLimit, Math.max(horizon, rulebook.versions().getLast().start() + 1));
  }

  boolean holdsAllRecords() {
    return abandons && attemptLimit != FOREVER;
  }

  ChangeStatus status(Rulebook rulebook) {
    return new ChangeStatus(attempt, rulebook.version(), attemptLimit);
  }

  /** Returns whether the records that are held back were tried again after such a message. */
  boolean apply(
      LevelOneMessage message, RuleVersionLog log, long furthest, Consumer<String> onRejected) {
    Message.Known newest = Message.Known.in(log.rulebook());
    switch (message) {
      case Prepare(int number, int version, int margin, boolean wouldAbandon) -> {
        if (number > attempt && version == newest.version()) {
          attempt = number;
          abandons = wouldAbandon;
          attemptLimit = Math.min(Math.max(furthest + margin, promised), FOREVER - 1);
        }
      }
      case Finish(int number, int version) -> {
        if (number >= attempt && version == newest.version()) {
          attempt = number;
          attemptLimit = FOREVER;
        }
      }
      case Commit(int number, Message.Version version) -> {
        if (number == attempt && attemptLimit != FOREVER && version.notice() >= attemptLimit) {
          add(version, log, onRejected);
        }
      }
      case Adopt(Message.Version version) -> {
        if (furthest <= version.notice()) {
          add(version, log, _ -> {}); // A version that could not be adopted was not reported.
        }
      }
      case Advance(Message.Known version, long epoch) ->
          horizon = version.equals(newest) ? Math.max(horizon, epoch) : horizon;
      case Promise(Message.Known version, long epoch, _) -> {
        if (version.equals(newest)) {
          promised = Math.max(promised, Math.min(epoch, attemptLimit));
        }
        return false;
      }
      case SkipTokens _, Question _, ChangeStatus _ -> {
        return false;
      }
    }
    return true;
  }

  void save(ByteWriter out) {
    out.writeVarint(attempt);
    out.writeVarint(attemptLimit);
    out.writeBool(abandons);
    out.writeVarint(promised);
    out.writeVarint(horizon);
  }

  void load(ByteReader in) {
    attempt = in.readInt();
    attemptLimit = in.readAtMost(FOREVER);
    abandons = in.readBool();
    promised = in.readAtMost(FOREVER);
    horizon = in.readAtMost(FOREVER);
  }

  private void add(Message.Version version, RuleVersionLog log, Consumer<String> onRejected) {
    boolean wasLost = attemptLimit == FOREVER || attempt != version.attempt();
    if (log.add(version.adoptedIf(wasLost), onRejected)) {
      attemptLimit = FOREVER;
    }
  }
}
