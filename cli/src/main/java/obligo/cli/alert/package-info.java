/** A subscriber that tells Alertmanager of broken rules and stalled nodes, one alert for each. */
package obligo.cli.alert;
