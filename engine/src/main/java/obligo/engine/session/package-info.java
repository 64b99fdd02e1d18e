/**
 * Carries obligations and answers over reliable streams, and hides restarts as far as it can. It
 * knows nothing of rules or journals.
 */
package obligo.engine.session;
