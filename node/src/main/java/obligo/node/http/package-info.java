/** The HTTP API, on the JDK's server. Each request has a virtual thread, and may block. */
package obligo.node.http;
