/**
 * Obligations, their answers and watermarks, as both ends see them. Owners, routers and settlers
 * meet through these types, and know nothing else of each other or of the wire.
 */
package obligo.monitor.obligation;
