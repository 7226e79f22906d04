/** What {@link gavel.client.Bidding} sends with: it does the policy's errands over real connections, and checks the answers. */
package gavel.client.bidding;
