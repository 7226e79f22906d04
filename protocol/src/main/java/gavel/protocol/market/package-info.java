/**
 * The arithmetic of selling megawatts, as pure functions on flat arrays. Prices are cents for each MWh.
 *
 * <p>A lot's bids may be spread over shards, so {@link gavel.protocol.market.Clearing} is made of two steps that each
 * need little from them:
 *
 * <ol>
 *   <li>Each shard adds up its {@code Demand}. The sum of those gives the {@code Margin}, which has the price.
 *   <li>The bids at exactly that price share what the dearer ones leave, by the listing's {@code Ties}.
 * </ol>
 *
 * <p>{@code Delivery} turns a price and megawatts into money, and {@code CreditLimit} says which of an account's bids
 * its funds cover.
 */
package gavel.protocol.market;
