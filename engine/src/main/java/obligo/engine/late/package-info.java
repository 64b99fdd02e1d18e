/**
 * Keeps verdicts from resting on the epoch in which a late event was saved. Monitors match such an
 * event there, and this package withholds each verdict that its own epoch might have changed.
 */
package obligo.engine.late;
