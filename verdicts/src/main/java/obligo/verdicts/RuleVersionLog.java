package obligo.verdicts;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Abandonments;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;

/**
 * A partition's versions of the rules after the first, and its state as a participant in the
 * two-phase commit that adds one.
 */
final class RuleVersionLog {
  private final List<Message.Version> versions = new ArrayList<>();
  private final Abandonments abandonments;
  private Rulebook rulebook;
  private int attempt;
  private long limit = FOREVER;

  /** Whether the last attempt would abandon rules. */
  private boolean abandons;

  /** No later version will have its notice before this epoch. */
  private long promised;

  /** The lowest of all partitions' promises: see {@link Horizon}. */
  private long horizon;

  /** A log's only partition has no horizon, since a restore of it undoes its later versions. */
  RuleVersionLog(Rulebook first, int partitions) {
    rulebook = first;
    abandonments = new Abandonments(first);
    horizon = partitions == 1 ? FOREVER : 0;
  }

  Rulebook rulebook() {
    return rulebook;
  }

  List<Message.Version> versions() {
    return versions;
  }

  /** No owner may declare this epoch yet, since another version may be in force by then. */
  long limit() {
    long earliestNotice = rulebook.versions().getLast().start() + 1;
    return Math.min(limit, Math.max(horizon, earliestNotice));
  }

  /**
   * Whether no verdict may be logged now. A copy that is taken in an attempt must not lack any that
   * came before the abandonment, or it would give up that instance when it gets the version.
   */
  boolean holdsAllRecords() {
    return abandons && limit != FOREVER;
  }

  /**
   * An abandonment counts from its place in the log, and not from when each owner hears of it. So
   * every copy that has it gives up the same instances, whatever an owner decided meanwhile.
   */
  VerdictSink overruling(VerdictSink sink) {
    if (abandonments.newest() == 0) {
      return sink;
    }
    return (rule, node, epoch, index, verdict, evidence) -> {
      if (verdict != Verdict.UNDECIDED
          && abandonments.isAbandoned(rulebook.inForceAt(epoch), rule)) {
        var why = new Evidence(evidence == null ? null : evidence.trigger(), Abandonments.REASON);
        sink.accept(rule, node, epoch, index, Verdict.UNDECIDED, why);
      } else {
        sink.accept(rule, node, epoch, index, verdict, evidence);
      }
    };
  }

  Message.Promise promise() {
    return new Message.Promise(Message.Known.in(rulebook), promised, 0);
  }

  /** Promises as much as is asked, but no more than the attempt that is open can keep. */
  void promise(Message.Promise asked) {
    if (isNewest(asked.version())) {
      promised = Math.max(promised, Math.min(asked.epoch(), limit));
    }
  }

  void advance(Message.Advance advance) {
    if (isNewest(advance.version())) {
      horizon = Math.max(horizon, advance.epoch());
    }
  }

  boolean has(Message.Known known) {
    return rulebook.has(known.version(), known.id());
  }

  /**
   * Adds a version that was committed before a restore, if it is the next. Whatever attempt is open
   * was over by then.
   *
   * @return false if it cannot follow what this partition has logged
   */
  boolean adopt(Message.Version version, long furthest) {
    if (version.number() != rulebook.version() + 1) {
      return true;
    } else if (furthest > version.notice()) {
      return false;
    }
    try {
      add(asReceived(version));
    } catch (BadInput _) {
      return false; // The hub stops, and tells the operator.
    }
    limit = FOREVER;
    return true;
  }

  Message.ChangeStatus status() {
    return new Message.ChangeStatus(attempt, rulebook.version(), limit);
  }

  /**
   * Applies a request, unless it is out of date or needs a version that is missing here.
   *
   * @param furthest the first epoch that no owner has declared
   */
  void apply(Message.ChangeRequest change, long furthest, Consumer<String> onRejected) {
    switch (change) {
      case Message.Prepare(int number, int version, int margin, boolean wouldAbandon) -> {
        if (number > attempt && version == rulebook.version()) {
          attempt = number;
          abandons = wouldAbandon;
          limit = Math.min(Math.max(furthest + margin, promised), FOREVER - 1);
        }
      }
      case Message.Finish(int number, int version) -> {
        if (number >= attempt && version == rulebook.version()) {
          attempt = number;
          limit = FOREVER;
        }
      }
      case Message.Commit(int number, Message.Version version) -> {
        if (number == attempt && limit != FOREVER && version.notice() >= limit) {
          try {
            add(asReceived(version));
            limit = FOREVER;
          } catch (BadInput e) {
            onRejected.accept("version " + version.number() + " of the rules: " + e.getMessage());
          }
        }
      }
    }
  }

  void save(ByteWriter out) {
    out.writeVarint(attempt);
    out.writeVarint(limit);
    out.writeBool(abandons);
    out.writeVarint(promised);
    out.writeVarint(horizon);
    out.writeVarint(versions.size());
    versions.forEach(version -> out.writeBytes(version.toBytes()));
  }

  /** Reads a snapshot into a log that is still empty. */
  void load(ByteReader in) {
    attempt = in.readInt();
    limit = in.readAtMost(FOREVER);
    abandons = in.readBool();
    promised = in.readAtMost(FOREVER);
    horizon = in.readAtMost(FOREVER);
    for (int left = in.readCount(); left > 0; left--) {
      if (!(Message.parse(in.readBytes()) instanceof Message.Version version)) {
        throw in.bad("a version cannot be read");
      }
      add(version);
    }
  }

  /**
   * Returns the rulebook with one more version.
   *
   * @throws BadInput if the version is malformed, or cannot follow the last
   */
  static Rulebook extend(Rulebook book, Message.Version version) {
    if (version.number() != book.version() + 1
        || version.notice() <= book.versions().getLast().start()
        || version.start() < version.notice()) {
      throw new BadInput("Version " + version.number() + " is out of order");
    }
    return book.extend(version.notice(), version.start(), version.text(), version.isAdopted());
  }

  private boolean isNewest(Message.Known version) {
    return version.equals(Message.Known.in(rulebook));
  }

  /** A partition that is not in the attempt that made a version has been put back to before it. */
  private Message.Version asReceived(Message.Version version) {
    return version.adoptedIf(limit == FOREVER || attempt != version.attempt());
  }

  private void add(Message.Version version) {
    rulebook = extend(rulebook, version);
    abandonments.follow(rulebook);
    versions.add(version);
  }
}
