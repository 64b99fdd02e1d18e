package obligo.protocol;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.model.Layout;

/**
 * Writes, or reads, one direction of one session. That is the version of the protocol and then
 * frames, each a byte for its kind followed by its fields. Numbers are varints.
 */
public final class FrameCodec {

  private static final int REPLICAS = 3;

  private static final int ASK = 0;
  private static final int CANCEL = 1;
  private static final int ANSWER = 2;
  private static final int LEASE = 3;
  private static final int ENDED = 4;
  private static final int LOW_WATERMARK = 5;
  private static final int LASTING = 6;

  private final Layout layout;
  private final ObligationsCodec obligations;
  private final LastingCodec lasting;
  private boolean hasBegun;

  public FrameCodec(Layout layout) {
    this.layout = layout;
    obligations = new ObligationsCodec(layout.nodes());
    lasting = new LastingCodec(obligations, layout.nodes());
  }

  public void write(ByteWriter out, Frame frame) {
    if (!hasBegun) {
      hasBegun = true;
      Format.MONITOR_FRAMES.writeHeader(out);
    }
    switch (frame) {
      case Frame.Ask ask -> {
        out.writeByte(ASK);
        out.writeVarint(ask.batch());
        EpochCoding.write(out, ask.answeredThrough());
        obligations.write(out, ask.obligations());
      }
      case Frame.Cancel cancel -> {
        out.writeByte(CANCEL);
        out.writeVarint(cancel.batch());
      }
      case Frame.Answer answer -> {
        out.writeByte(ANSWER);
        out.writeVarint(answer.batch());
        out.writeVarint(answer.number());
        AnswersCodec.write(out, answer.answers());
      }
      case Lasting about -> {
        out.writeByte(LASTING);
        lasting.write(out, about);
      }
      case Notice.Lease lease -> {
        out.writeByte(LEASE);
        out.writeVarint(lease.participant());
        out.writeVarint(lease.fencingToken());
        out.writeVarint(lease.replica());
      }
      case Notice.Ended ended -> {
        out.writeByte(ENDED);
        EpochCoding.write(out, ended.epoch());
        out.writeBool(ended.anyClosed());
      }
      case Notice.LowWatermark low -> {
        out.writeByte(LOW_WATERMARK);
        EpochCoding.write(out, low.epoch());
      }
    }
  }

  /** Throws {@link obligo.model.BadInput} if the frame is malformed, which ends the session. */
  public Frame read(ByteReader in) {
    if (!hasBegun) {
      hasBegun = true;
      Format.MONITOR_FRAMES.readHeader(in);
    }
    return switch (in.readByte()) {
      case ASK -> new Frame.Ask(in.readVarint(), EpochCoding.read(in), obligations.read(in));
      case CANCEL -> new Frame.Cancel(in.readVarint());
      case ANSWER ->
          new Frame.Answer(in.readVarint(), in.readVarint(), AnswersCodec.read(in, layout.nodes()));
      case LASTING -> lasting.read(in);
      case LEASE ->
          new Notice.Lease(
              in.readBelow(layout.participants()),
              in.readAtMost(Long.MAX_VALUE / 2),
              in.readBelow(REPLICAS));
      case ENDED -> new Notice.Ended(EpochCoding.read(in), in.readBool());
      case LOW_WATERMARK -> new Notice.LowWatermark(EpochCoding.read(in));
      default -> throw in.bad("a frame is of an unknown kind");
    };
  }
}
