package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.bid.KeySecrets;
import java.util.Optional;

/**
 * All that a plan depends on, beside the request.
 *
 * @param secrets of the key that the auction takes
 * @param deposit the account's flat one
 * @param timeNs the latest validators' time that is known to have passed
 * @param timed whether that is the time now, and not that of an old read
 * @param renewal whether the request is given a second time, with {@code timeNs} set back to the first
 * @param givenNs when the request was given, by this machine's clock
 * @param nowNs by the same clock
 * @param unread why a new bid may double one that is not known, if it may
 * @param unreadEarlier why a waiting bid may have a later word that is not known, if it may
 * @param writeOnly whether nothing in an entry may let the key's holder test a guess of its amount
 */
record Setting(
        View view,
        Terms terms,
        KeySecrets secrets,
        Optional<Money> deposit,
        Funds funds,
        long timeNs,
        boolean timed,
        boolean renewal,
        long givenNs,
        long nowNs,
        Optional<String> unread,
        Optional<String> unreadEarlier,
        boolean writeOnly) {}
