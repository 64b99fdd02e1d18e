/**
 * The rules of a plan as the live path reads them: flat tables of what each asks, and forecasts
 * that were worked out for earlier instances. All the monitors of a process share them.
 */
package obligo.engine.shapes;
