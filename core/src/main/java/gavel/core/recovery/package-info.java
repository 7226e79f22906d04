/** What a process must learn from its peers after each start, before it may vote. */
package gavel.core.recovery;
