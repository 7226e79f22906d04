package gavel.protocol.api;

/**
 * What a validator's notice tells the client, so that it need not find out with packets of its own. It is one validator's word.
 *
 * @param waitMs about how long a request there waits for its receipts
 * @param laggards a bit for each validator whose ticks have lately come late or not at all, the lowest for validator 1
 */
public record Outlook(int waitMs, int laggards) {
    public boolean names(int validator) {
        return (laggards >>> (validator - 1) & 1) != 0;
    }
}
