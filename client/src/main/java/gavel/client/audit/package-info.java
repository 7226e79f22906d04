/** Exports a settled auction, and checks all of it offline with only the cluster file. */
package gavel.client.audit;
