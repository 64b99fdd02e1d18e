/**
 * How the owners of {@code on epoch} and {@code on start} rules hear from every node. Their probes
 * have no keys to vary, so nothing is asked instance by instance.
 *
 * <pre>
 * node: Respondent --instalments--> its own hub: Gatherer --one bulletin--> each owner: Statements
 * </pre>
 *
 * <p>Both legs are a {@link obligo.monitor.survey.StandingOrder} for diaries, over a {@link
 * obligo.monitor.survey.SurveyChannel}. Nothing here is durable: when either end restarts, the
 * reader asks again from the first epoch that it lacks.
 */
package obligo.monitor.survey;
