/**
 * Text in, checked rules out. {@link obligo.language.Rules} and {@link
 * obligo.language.WorkloadFolder} are the ways in, and the records are what comes out. Between them
 * a reader parses one declaration at a time, and checkers resolve its names and types.
 */
package obligo.language;
