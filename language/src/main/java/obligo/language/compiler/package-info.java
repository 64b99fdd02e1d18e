/**
 * A reader parses one declaration at a time, and checkers resolve its names and types. Other
 * modules come in through {@link obligo.language.Rules}.
 */
package obligo.language.compiler;
