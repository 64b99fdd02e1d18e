/**
 * Progression: a formula and what is known go in, and what is left to prove comes out. It knows
 * nothing of events, rules or nodes talking.
 */
package obligo.monitor.logic;
