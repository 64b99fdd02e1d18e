/**
 * Text in, checked rules out. {@link obligo.language.Rules} and {@link
 * obligo.language.WorkloadFolder} are the ways in, and the records are what comes out. The work
 * between them is done in {@code compiler}.
 */
package obligo.language;
