/** One process: ingest, links to peers and the HTTP API, around its monitors. */
package obligo.node;
