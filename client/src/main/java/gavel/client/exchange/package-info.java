/** What {@link gavel.client.Exchange} works with: its files, the sealing of reserves, and the handover. */
package gavel.client.exchange;
