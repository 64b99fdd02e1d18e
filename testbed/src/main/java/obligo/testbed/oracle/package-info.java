/**
 * The meaning of rules, computed centrally and slowly, and random rules and traces to try it on.
 * Nothing here may use the monitor: it is what the monitor is tested against.
 */
package obligo.testbed.oracle;
