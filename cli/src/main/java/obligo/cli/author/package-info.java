/** Commands for those who write rules. They read a folder, and start no process. */
package obligo.cli.author;
