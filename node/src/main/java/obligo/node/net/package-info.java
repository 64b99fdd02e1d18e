/** What the HTTP port and the ports between processes share. */
package obligo.node.net;
