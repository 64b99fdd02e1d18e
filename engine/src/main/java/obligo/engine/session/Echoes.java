package obligo.engine.session;

import java.util.List;
import obligo.model.BadInput;
import obligo.protocol.Answers;
import obligo.protocol.Channel;
import obligo.protocol.Frame;
import obligo.protocol.FrameCodec;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * Writes a run of answers as one {@link Frame.Echo}. A hot key is asked in every batch, so each of
 * its epochs would otherwise be told once for each batch that is open.
 */
final class Echoes {
  /** No answer with more matches is echoed. */
  static final int MOST_MATCHES = 16;

  private final Channel channel;
  private Frame.@Nullable Answer model;
  private int unwritten;

  Echoes(Channel channel) {
    this.channel = channel;
  }

  /** Writes an answer, now or at the next {@link #flush}. */
  void write(IncomingBatch batch, Answers answers) {
    Matches matches = answers.matches();
    if (model != null
        && batch.id == model.batch() + unwritten + 1
        && unwritten < FrameCodec.MOST_SILENT
        && isEcho(answers, model.answers(), batch.lastMatches)) {
      unwritten++;
      return;
    }
    flush();
    var frame = new Frame.Answer(batch.id, answers);
    channel.write(frame);
    boolean mayEcho =
        matches.size() <= MOST_MATCHES && !matches.hasKeys() && !batch.obligations.isMixed();
    model = mayEcho ? frame : null;
    batch.lastMatches = mayEcho ? matches : null;
  }

  /** Call this before any other frame about a batch that the peer has asked. */
  void flush() {
    if (unwritten > 0) {
      channel.write(new Frame.Echo(unwritten));
    }
    unwritten = 0;
    model = null;
  }

  /** A witness that repeats needs no check: if it was wrong, the asker has given the batch up. */
  private static boolean isEcho(Answers answers, Answers model, @Nullable Matches last) {
    Matches own = answers.matches();
    Matches facts = model.matches();
    boolean isEcho = last != null && own.size() == facts.size() && own.size() == last.size();
    for (int at = 0; last != null && isEcho && at < own.size(); at++) {
      isEcho =
          own.obligation(at) == last.obligation(at)
              && own.witness(at) == last.witness(at)
              && own.node(at) == facts.node(at)
              && own.epoch(at) == facts.epoch(at)
              && own.value(at) == facts.value(at)
              && own.report(at).equals(facts.report(at));
    }
    return isEcho && answers.gaps().isEmpty() && answers.coverage().equals(model.coverage());
  }

  /** What an echo of a model says to a batch whose last written answer was for these rows. */
  static Answers expand(Answers model, int[] rows) {
    Matches facts = model.matches();
    if (rows.length != facts.size()) {
      throw new BadInput("An echo does not fit its batch");
    }
    var matches = new Matches();
    for (int at = 0; at < rows.length; at++) {
      matches.add(rows[at], facts.node(at), facts.epoch(at), facts.value(at), facts.report(at));
    }
    return new Answers(matches, List.of(), model.coverage());
  }
}
