package obligo.flink;

import java.io.IOException;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/**
 * As much of a hold, a capture or a release as the rule needs.
 *
 * @param settler where a hold must settle, or where a capture or a release happened
 * @param hold its place among its node's holds of that epoch, or else {@link #SETTLEMENT}
 */
public record Step(PaymentId id, int node, int epoch, int settler, int hold) {
  static final int SETTLEMENT = -1;
  static final TypeInformation<Step> TYPE = new FixedType<>(Step.class, new Serializer());

  boolean isHold() {
    return hold != SETTLEMENT;
  }

  /** Public, for Flink to find when it restores a checkpoint. */
  public static final class Serializer extends FixedSerializer<Step> {
    private static final long serialVersionUID = 1;
    private static final PaymentId.Serializer ID = new PaymentId.Serializer();

    @Override
    public int getLength() {
      return ID.getLength() + 4 * Integer.BYTES;
    }

    @Override
    public void serialize(Step step, DataOutputView out) throws IOException {
      ID.serialize(step.id, out);
      out.writeInt(step.node);
      out.writeInt(step.epoch);
      out.writeInt(step.settler);
      out.writeInt(step.hold);
    }

    @Override
    public Step deserialize(DataInputView in) throws IOException {
      return new Step(ID.deserialize(in), in.readInt(), in.readInt(), in.readInt(), in.readInt());
    }
  }
}
