/** The exchange's day with nobody at the keyboard. Each round compares the calendar with the cluster and the folders, and does what is lacking. */
package gavel.cli.daily;
