package obligo.node.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** Linux's {@code struct tcp_info} for a connection. Netty's view ends before the counters. */
record TcpInfo(ByteBuffer struct) {
  static final DatagramSession.Path CAUTIOUS_PATH = new DatagramSession.Path(1200, 100);

  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("obligo.TCP_INFO", 6, 11, 208);
  private static final int RETRANSMITS_AT = 2;
  private static final int OPTIONS_AT = 5;
  private static final int SEGMENT_BYTES_AT = 16;
  private static final int UNACKNOWLEDGED_AT = 24;
  private static final int MS_SINCE_ACKNOWLEDGEMENT_AT = 56;
  private static final int ROUND_TRIP_MICROS_AT = 68;
  private static final int DEVIATION_MICROS_AT = 72;
  private static final int SEGMENTS_OUT_AT = 136;
  private static final int UNSENT_BYTES_AT = 144;
  private static final int LEAST_ROUND_TRIP_MICROS_AT = 148;
  private static final int BYTES_SENT_AT = 200;
  private static final int TIMESTAMPS_OPTION = 1;
  private static final int LEAST_SEGMENT_BYTES = 500;

  /** Delayed acknowledgements alone add up to half of this to the longest round trip. */
  private static final long USUAL_QUEUE_MICROS = 200_000;

  private static final int QUEUES_IN_A_RECOVERY = 4;

  /** Empty on other systems, and once the connection has closed. */
  static Optional<TcpInfo> of(Channel channel) {
    try {
      return Sockets.LINUX && channel.isActive()
          ? Optional.of(
              new TcpInfo(channel.config().getOption(OPTION).order(ByteOrder.nativeOrder())))
          : Optional.empty();
    } catch (ChannelException closedMeanwhile) {
      // The meter keeps its last reading of this connection.
      return Optional.empty();
    }
  }

  /** A datagram no longer than TCP's segments fits wherever they do, tunnels included. */
  DatagramSession.Path path() {
    return new DatagramSession.Path(
        Math.max(struct.getInt(SEGMENT_BYTES_AT), LEAST_SEGMENT_BYTES),
        Math.ceilDiv(struct.getInt(ROUND_TRIP_MICROS_AT), 1000));
  }

  /** How often in a row it has sent data again for want of an acknowledgement. */
  int retransmits() {
    return Byte.toUnsignedInt(struct.get(RETRANSMITS_AT));
  }

  /** Whether all that was written is acknowledged, or else something was within that time. */
  boolean isAcknowledged(Duration lately) {
    boolean isAllSent = struct.getInt(UNSENT_BYTES_AT) == 0;
    return (isAllSent && struct.getInt(UNACKNOWLEDGED_AT) == 0)
        || Integer.toUnsignedLong(struct.getInt(MS_SINCE_ACKNOWLEDGEMENT_AT)) <= lately.toMillis();
  }

  /**
   * For how long a full path may deliver nothing. Its queue drops packets, and each is missed and
   * sent again through that queue, perhaps twice. Zero on a path with room, however long it is.
   */
  Duration stallOfAFullPath() {
    long longest = micros(ROUND_TRIP_MICROS_AT) + 4 * micros(DEVIATION_MICROS_AT);
    long queue = longest - micros(LEAST_ROUND_TRIP_MICROS_AT) - USUAL_QUEUE_MICROS;
    return Duration.of(QUEUES_IN_A_RECOVERY * Math.max(0, queue), ChronoUnit.MICROS);
  }

  private long micros(int at) {
    return Integer.toUnsignedLong(struct.getInt(at));
  }

  int segmentsOut() {
    return struct.getInt(SEGMENTS_OUT_AT);
  }

  long bytesSent() {
    return struct.getLong(BYTES_SENT_AT);
  }

  boolean hasTimestamps() {
    return (struct.get(OPTIONS_AT) & TIMESTAMPS_OPTION) != 0;
  }
}
