/**
 * Answers obligations from one node's journal. It knows events, keys and states, but no rules: it
 * reports matches, and hands subformulas to whoever progresses them.
 */
package obligo.monitor.settler;
