/** The one reader of the CSV and xlsx files that people save, and the writer of files that they will open. */
package gavel.sheet;
