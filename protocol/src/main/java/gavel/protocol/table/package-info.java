/** The one table in which a process, or an audit, numbers a shard's entries. The book, the opening and the tally all go by its numbers. */
package gavel.protocol.table;
