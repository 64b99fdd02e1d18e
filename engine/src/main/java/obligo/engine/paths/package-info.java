/** Names the ways that work can take through the monitors, so that a test can tell which it met. */
package obligo.engine.paths;
