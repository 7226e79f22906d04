/** The trader's commands, and those that anyone may use to read an auction. */
package gavel.cli.trade;
