package obligo.verdicts;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.RuleSetBytes;
import obligo.language.Rulebook;
import obligo.model.BadInput;

/** A register's editions after the first, and its part in the attempt to add one. */
final class Amendments {
  private final List<Message.Edition> editions = new ArrayList<>();
  private Rulebook rulebook;
  private int attempt;
  private long limit = FOREVER;

  Amendments(Rulebook first) {
    rulebook = first;
  }

  Rulebook rulebook() {
    return rulebook;
  }

  List<Message.Edition> editions() {
    return editions;
  }

  /** No docket may get beyond this until the attempt is over: its edition may be due by then. */
  long limit() {
    return limit;
  }

  Message.Stance stance() {
    return new Message.Stance(attempt, rulebook.version(), limit);
  }

  /**
   * Follows a motion, unless it is old, or comes before an edition that is missing here.
   *
   * @param furthest the first epoch that no docket has declared
   */
  void apply(Message.Motion motion, long furthest) {
    switch (motion) {
      case Message.Prepare(int number, int version, int margin) -> {
        if (number > attempt && version == rulebook.version()) {
          attempt = number;
          limit = Math.min(furthest + margin, FOREVER - 1);
        }
      }
      case Message.Conclude(int number, int version) -> {
        if (number >= attempt && version == rulebook.version()) {
          attempt = number;
          limit = FOREVER;
        }
      }
      case Message.Enact(int number, Message.Edition edition) -> {
        if (number == attempt && limit != FOREVER && edition.notice() >= limit && add(edition)) {
          limit = FOREVER;
        }
      }
    }
  }

  void save(ByteWriter out) {
    out.writeVarint(attempt);
    out.writeVarint(limit);
    out.writeVarint(editions.size());
    editions.forEach(edition -> out.writeBytes(edition.toBytes()));
  }

  /** Fills one that is new. */
  void load(ByteReader in) {
    attempt = in.readInt();
    limit = in.readAtMost(FOREVER);
    for (int left = in.readCount(); left > 0; left--) {
      if (!(Message.parse(in.readBytes()) instanceof Message.Edition edition && add(edition))) {
        throw in.bad("an edition cannot be read");
      }
    }
  }

  /**
   * A book with one more edition.
   *
   * @throws BadInput unless it compiles, and can follow the book's last
   */
  static Rulebook extend(Rulebook book, Message.Edition edition) {
    if (edition.version() != book.version() + 1
        || edition.notice() <= book.editions().getLast().start()
        || edition.start() < edition.notice()) {
      throw new BadInput("Edition " + edition.version() + " is out of order");
    }
    return book.extend(edition.notice(), edition.start(), RuleSetBytes.read(edition.text()));
  }

  private boolean add(Message.Edition edition) {
    try {
      rulebook = extend(rulebook, edition);
    } catch (BadInput _) {
      return false;
    }
    editions.add(edition);
    return true;
  }
}
