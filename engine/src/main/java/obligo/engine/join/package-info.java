/**
 * The one join of events with obligations, which nodes and hubs share. Events are rows of a {@link
 * obligo.engine.join.Run}. An obligation that comes after them looks its key up there, and one that
 * comes first waits in {@link obligo.engine.join.Watches}. Either way {@link
 * obligo.engine.join.Findings} decides what matches.
 */
package obligo.engine.join;
