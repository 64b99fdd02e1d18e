/**
 * The HTTP API, on Netty. One event loop owns the connections and checks tokens. A request with a
 * known token then gets a thread of its own, and its handler may block.
 */
package obligo.node.http;
