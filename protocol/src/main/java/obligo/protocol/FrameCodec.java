package obligo.protocol;

import java.util.function.Consumer;
import obligo.formats.ByteReader;
import obligo.formats.Format;
import obligo.model.Epochs;
import obligo.model.Layout;

/**
 * Writes, or reads, one direction of one session, as {@linkplain MessageWriter messages}. The first
 * begins with the version of the protocol. Each frame is coded against those before it.
 *
 * <pre>
 * message = (kind, fields)*, the kind END
 * answer  = step of the batch, step of batch + number, answers
 * ask     = step of the batch, answered through + 1, obligations
 * cancel  = how many batches ago it was asked
 * </pre>
 */
public final class FrameCodec {
  private static final int REPLICAS = 3;

  // The commonest kinds have the shortest codes.
  private static final int ANSWER = 0;
  private static final int ASK = 1;
  private static final int CANCEL = 2;
  private static final int END = 3;
  private static final int LASTING = 4;
  private static final int ENDED = 5;
  private static final int LOW_WATERMARK = 6;
  private static final int LEASE = 7;

  private final Layout layout;
  private final ObligationsCodec obligations;
  private final AnswersCodec answers;
  private final LastingCodec lasting;
  private MessageWriter out = new MessageWriter();
  private boolean hasBegun;
  private long asked = -1;
  private long answered = -1;

  /** A batch that is one younger has usually had one answer less, so this sum changes little. */
  private long batchPlusNumber;

  /** Its messages stand alone, and have every key whole. */
  public FrameCodec(Layout layout) {
    this(layout, false);
  }

  /** {@code isExchanged} tells whether keys go through a {@link KeyExchange}. */
  FrameCodec(Layout layout, boolean isExchanged) {
    this.layout = layout;
    var keys = new KeyCodec(layout.nodes(), isExchanged);
    obligations = new ObligationsCodec(layout.nodes(), keys);
    answers = new AnswersCodec(layout.nodes(), keys);
    lasting = new LastingCodec(obligations, answers);
  }

  /** Adds a frame to the next message. */
  public void write(Frame frame) {
    write(frame, 0);
  }

  /** The same, where so many first bits of an obligation's key will do; 0 for all. */
  void write(Frame frame, int prefixBits) {
    if (!hasBegun) {
      hasBegun = true;
      Format.MONITOR_FRAMES.writeHeader(out.bytes);
    }
    switch (frame) {
      case Frame.Ask ask -> {
        out.number(ASK);
        out.signed(ask.batch() - asked - 1);
        asked = ask.batch();
        out.number(ask.answeredThrough() + 1);
        obligations.write(out, ask.obligations(), prefixBits);
      }
      case Frame.Cancel cancel -> {
        out.number(CANCEL);
        out.signed(asked - cancel.batch());
      }
      case Frame.Answer answer -> {
        out.number(ANSWER);
        out.signed(answer.batch() - answered - 1);
        answered = answer.batch();
        out.signed(answered + answer.number() - batchPlusNumber);
        batchPlusNumber = answered + answer.number();
        answers.write(out, answer.answers());
      }
      case Lasting about -> {
        out.number(LASTING);
        lasting.write(out, about);
      }
      case Notice.Lease lease -> {
        out.number(LEASE);
        out.bytes.writeVarint(lease.participant());
        out.bytes.writeVarint(lease.fencingToken());
        out.bytes.writeVarint(lease.replica());
      }
      case Notice.Ended ended -> {
        out.number(ENDED);
        EpochCoding.write(out.bytes, ended.epoch());
        out.bytes.writeBool(ended.anyClosed());
      }
      case Notice.LowWatermark low -> {
        out.number(LOW_WATERMARK);
        EpochCoding.write(out.bytes, low.epoch());
      }
    }
  }

  /** About the size of the next message; 0 if it has no frame. */
  public int unsentBytes() {
    return out.size();
  }

  /** It is an error to take a message that has no frame. */
  public byte[] takeMessage() {
    return endMessage().finish();
  }

  MessageWriter endMessage() {
    MessageWriter message = out;
    message.number(END);
    out = new MessageWriter();
    return message;
  }

  /** Throws {@link obligo.model.BadInput} if a frame is malformed, which ends the session. */
  public void read(byte[] message, Consumer<Frame> frames) {
    read(new MessageReader(message), frames);
  }

  void read(MessageReader in, Consumer<Frame> frames) {
    if (!hasBegun) {
      hasBegun = true;
      Format.MONITOR_FRAMES.readHeader(in.bytes);
    }
    for (long kind = in.number(); kind != END; kind = in.number()) {
      frames.accept(read((int) Math.min(kind, Integer.MAX_VALUE), in));
    }
    in.bytes.expectEnd();
  }

  private Frame read(int kind, MessageReader in) {
    ByteReader bytes = in.bytes;
    return switch (kind) {
      case ASK -> {
        asked += 1 + in.signed();
        long through = in.within(in.number() - 1, -1, Epochs.FOREVER);
        yield new Frame.Ask(asked, through, obligations.read(in));
      }
      case CANCEL -> new Frame.Cancel(asked - in.signed());
      case ANSWER -> {
        answered += 1 + in.signed();
        batchPlusNumber += in.signed();
        yield new Frame.Answer(answered, batchPlusNumber - answered, answers.read(in));
      }
      case LASTING -> lasting.read(in);
      case LEASE ->
          new Notice.Lease(
              bytes.readBelow(layout.participants()),
              bytes.readAtMost(Long.MAX_VALUE / 2),
              bytes.readBelow(REPLICAS));
      case ENDED -> new Notice.Ended(EpochCoding.read(bytes), bytes.readBool());
      case LOW_WATERMARK -> new Notice.LowWatermark(EpochCoding.read(bytes));
      default -> throw bytes.bad("a frame is of an unknown kind");
    };
  }
}
