/** Turns reports into records, and back. What both ends can work out is not sent. */
package obligo.verdicts.records;
