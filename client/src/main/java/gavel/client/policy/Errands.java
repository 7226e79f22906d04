package gavel.client.policy;

import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.CertifiedHeader;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The requests and the arithmetic that a {@link Delivery} needs, in one auction and shard. */
public interface Errands {
    /** What becomes of one request. Nothing is called before {@link #submit} has returned. */
    interface Listener {
        /**
         * The validator says that it has taken the entries, which shows that it is alive. If it says so again, they
         * are in a batch that has left, and the wait is the whole cluster's.
         */
        void onNotice();

        /** What a notice says, just before {@link #onNotice}. */
        void onOutlook(Outlook outlook);

        void onAnswers(Answers answers);

        /** There is no answer. {@code mayHaveArrived} is false if the connection never opened, or the validator answered with an error */
        void onFailure(boolean mayHaveArrived);

        /** The same where the connection works, and the request or its answer was lost as a datagram. */
        default void onLost() {
            onFailure(true);
        }
    }

    Digest auction();

    int shard();

    long closeNs();

    /**
     * Sends on a connection that is open, or as soon as one that is being dialled is.
     *
     * @param withinNs unless it is 0, a validator whose receipts now take longer says at once that it is busy
     * @param keep how many of the last entries the validator is to keep if it must turn them away in an outage
     */
    void submit(int validator, byte[] entries, long withinNs, int keep, Listener listener);

    /**
     * Sends entries that {@code owner} has too, on an open connection. The validator takes them only if that one stalls, and then
     * sends a notice. Otherwise the request fails as one that never arrived, but only when the connection next carries an answer.
     */
    void standBy(int validator, int owner, byte[] entries, Listener listener);

    /** Says whether all are valid. */
    void verify(List<CertifiedHeader> certificates, Consumer<Boolean> then);

    /** Says what is wrong with the bytes of each entry, if anything is. */
    void examine(Entries entries, Consumer<List<Optional<Reason>>> then);
}
