/**
 * The settler's side: progresses obligations against this node's own events, those past and those
 * still to come. It does not know who asked.
 */
package obligo.monitor.settler;
