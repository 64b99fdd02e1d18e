package obligo.node.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds a set of connections without ever refusing a new one. When there are too many, it closes
 * the longest unused connection of the client that has the most, so a client that opens thousands
 * evicts only its own. It belongs to the event loop of its connections.
 */
public final class ConnectionLimit {
  private final int limit;
  private final Map<Channel, Object> clients = new HashMap<>();
  private final Map<Object, SequencedSet<Channel>> byClient = new HashMap<>();

  public ConnectionLimit(int limit) {
    this.limit = limit;
  }

  /** Counts a connection for the address that it comes from. */
  public void addByAddress(Channel channel) {
    // A connection that was reset at once has no address any more.
    add(
        channel,
        channel.remoteAddress() instanceof InetSocketAddress at ? at.getAddress() : channel);
  }

  /**
   * Counts a connection as this client's most recently used. The caller must {@link #remove} it
   * when it closes.
   */
  public void add(Channel channel, Object client) {
    remove(channel);
    if (clients.size() >= limit) {
      Channel evicted =
          Collections.max(byClient.values(), Comparator.comparingInt(SequencedSet::size))
              .getFirst();
      remove(evicted);
      closeAtOnce(evicted);
    }
    clients.put(channel, client);
    byClient.computeIfAbsent(client, _ -> new LinkedHashSet<>()).add(channel);
  }

  /** Closes a connection beneath TLS, whose farewell a peer that does not read could hold up. */
  public static void closeAtOnce(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      var _ = first.close();
    }
  }

  /** Stops counting a connection, if it was counted. */
  public void remove(Channel channel) {
    Object client = clients.remove(channel);
    if (client != null) {
      byClient.computeIfPresent(
          client,
          (_, channels) -> channels.remove(channel) && channels.isEmpty() ? null : channels);
    }
  }
}
