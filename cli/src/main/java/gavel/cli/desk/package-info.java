/** The desk: a page for one trader, served on its own machine by a process that holds its key. */
package gavel.cli.desk;
