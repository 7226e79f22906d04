package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.bid.KeySecrets;
import java.util.Optional;

/**
 * All that a plan depends on, beside the request.
 *
 * @param secrets of the key that the auction takes
 * @param deposit the account's flat one
 * @param unreadEarlier why a waiting bid may have a later word that is not known, if it may
 * @param unreadExposure why less may be free than the funds say, if it may
 */
record Setting(
        View view,
        Terms terms,
        KeySecrets secrets,
        Optional<Money> deposit,
        Funds funds,
        Timing timing,

        Optional<String> unreadEarlier,
        Optional<String> unreadExposure) {
    Setting with(View other) {
        return new Setting(other, terms, secrets, deposit, funds, timing, unreadEarlier, unreadExposure);
    }
}
