package obligo.node.http;

import java.time.Duration;
import obligo.engine.heap.HeapShare;

/**
 * What clients may hold of an HTTP port, and for how long. A connection is anonymous unless its
 * latest request had a known token.
 *
 * @param anonymousTimeout how long an anonymous connection may take over any one step: its TLS
 *     handshake and its headers, its body, or reading its answer
 * @param idleTimeout how long any other may wait between requests, or leave an answer unread
 * @param bodyTimeout how long any other may take to send a body
 * @param memoryBytes the heap that requests may hold between them
 */
record HttpLimits(
    int anonymousConnections,
    int authenticatedConnections,
    Duration anonymousTimeout,
    Duration idleTimeout,
    Duration bodyTimeout,
    long memoryBytes) {

  static final HttpLimits DEFAULT =
      new HttpLimits(
          512,
          2048,
          Duration.ofSeconds(15),
          Duration.ofMinutes(5),
          Duration.ofMinutes(1),
          Math.min(HeapShare.REQUESTS.of(Runtime.getRuntime().maxMemory()), 512L << 20));
}
