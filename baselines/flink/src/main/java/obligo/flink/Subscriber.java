package obligo.flink;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;

/**
 * Writes verdicts straight to a socket, without waiting for a checkpoint: at least once, and kept
 * nowhere. They go out when 4 KiB have gathered, and at the end of each epoch.
 *
 * <pre>node (int) | epoch (int) | hold (int) | met (byte)</pre>
 */
record Subscriber(int port) implements Sink<Verdict> {
  private static final int VERDICT_BYTES = 13;

  @Override
  public SinkWriter<Verdict> createWriter(WriterInitContext context) throws IOException {
    var channel = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    return new Writer(channel, ByteBuffer.allocateDirect(4096));
  }

  private record Writer(SocketChannel channel, ByteBuffer buffer) implements SinkWriter<Verdict> {
    @Override
    public void write(Verdict verdict, Context context) throws IOException {
      buffer.putInt(verdict.node()).putInt(verdict.epoch()).putInt(verdict.hold());
      buffer.put((byte) (verdict.met() ? 1 : 0));
      if (buffer.remaining() < VERDICT_BYTES) {
        flush(false);
      }
    }

    @Override
    public void writeWatermark(Watermark watermark) throws IOException {
      flush(false);
    }

    @Override
    public void flush(boolean endOfInput) throws IOException {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        channel.write(buffer);
      }
      buffer.clear();
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
