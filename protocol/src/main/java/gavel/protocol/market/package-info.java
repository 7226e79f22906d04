/**
 * The arithmetic of selling megawatts, as pure functions on flat arrays. Prices are cents for each MWh.
 *
 * <p>A lot's bids may be spread over shards, so it clears in two passes that each
 * need little from them:
 *
 * <ol>
 *   <li>Each shard adds up its {@code Demand}. The sum of those gives the {@code Margin}, which has the price.
 *   <li>The bids at exactly that price share what the dearer ones leave, by the listing's {@code Ties}. The sum of the shards'
 *       {@code Claims} says how much of that each shard has to give out.
 * </ol>
 *
 * <p>{@code Delivery} turns a price and megawatts into money, and {@code CreditLimit} says which of an account's bids
 * its funds cover.
 */
package gavel.protocol.market;
