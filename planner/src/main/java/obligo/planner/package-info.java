/**
 * Compiles checked rules into a {@link obligo.planner.Plan}: which events trigger which rules, what
 * each instance asks of which place, and how settlers must file events to answer.
 *
 * <p>A plan is immutable. Its dense ids hold only in memory; whatever is sent or stored goes by
 * {@link obligo.planner.QueryName}.
 */
package obligo.planner;
