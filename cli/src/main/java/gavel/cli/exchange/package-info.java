/** The exchange's commands. */
package gavel.cli.exchange;
