/**
 * The catch-up path of a node's owner. It reads the triggers of open instances from the journal,
 * asks about exactly those, and decides them. It saves nothing: the log has what is open.
 */
package obligo.engine.catchup;
