/** Puts a question to as few validators as will settle it, whatever the question is. */
package gavel.client.ask;
