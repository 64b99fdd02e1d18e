/** Text in, checked rules out. */
package obligo.language;
