/**
 * The messages between two monitors, and the session in which each both asks and answers. The same
 * protocol runs from an owner to a settler, from an owner to a router, and from a router to a
 * settler.
 *
 * <pre>
 * message = version consumed notices served-indexes
 *           [watermarks density gaps fed-keys fetched-events answers check]
 *           asks cancellations subscriptions fetches
 * </pre>
 *
 * A whole message goes through one arithmetic coder, whose odds both ends learn as the session goes
 * on. So a field that rarely changes costs a small fraction of a bit.
 */
package obligo.monitor.protocol;
