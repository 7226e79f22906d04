/** What the clients saw in a rehearsal, and its files. */
package gavel.rehearsal.record;
