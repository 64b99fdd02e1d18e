/**
 * How the owners of {@code on epoch} and {@code on start} rules hear from every node. Their probes
 * have no keys to vary, so nothing is asked instance by instance.
 *
 * <pre>
 * node: Respondent --excerpts--> its own hub: Gatherer --one bulletin--> each owner: Findings
 * </pre>
 *
 * <p>Both legs are a {@link obligo.monitor.survey.StandingOrder} for diaries, over a {@link
 * obligo.monitor.survey.Channel}. Nothing here is durable: when either end restarts, the reader
 * asks again from the first epoch that it lacks.
 */
package obligo.monitor.survey;
