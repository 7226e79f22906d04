/** A process's running view of an auction's lines, and of the deposits that they hold. Start at {@link gavel.core.book.Book}. */
package gavel.core.book;
