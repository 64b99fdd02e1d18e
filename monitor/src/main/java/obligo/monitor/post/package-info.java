/**
 * Carries letters between monitors, each once and in order, in as few packets as their deadlines
 * allow. It does not read them.
 */
package obligo.monitor.post;
