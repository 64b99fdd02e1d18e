/** Commands that ask a running deployment, or change its rules, over HTTP. */
package obligo.cli.operate;
