package obligo.flink;

import java.io.IOException;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/** A UUID. */
public record PaymentId(long high, long low) {
  static final TypeInformation<PaymentId> TYPE = new FixedType<>(PaymentId.class, new Serializer());

  /** Spelled out, since Flink needs the same hash in every JVM. */
  @Override
  public int hashCode() {
    return Long.hashCode(31 * high + low);
  }

  /** Public, for Flink to find when it restores a checkpoint. */
  public static final class Serializer extends FixedSerializer<PaymentId> {
    private static final long serialVersionUID = 1;

    @Override
    public int getLength() {
      return 16;
    }

    @Override
    public void serialize(PaymentId id, DataOutputView out) throws IOException {
      out.writeLong(id.high);
      out.writeLong(id.low);
    }

    @Override
    public PaymentId deserialize(DataInputView in) throws IOException {
      return new PaymentId(in.readLong(), in.readLong());
    }
  }
}
