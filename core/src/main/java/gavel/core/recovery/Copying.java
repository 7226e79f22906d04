package gavel.core.recovery;

import gavel.core.message.HoldingsMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;

/**
 * The messages by which a new machine copies from the one that it has taken over from. It sends the questions to itself,
 * and they are passed on. Each answer proves itself, so the old machine is trusted no more than a peer.
 */
public final class Copying {
    private Copying() {}

    public static boolean asks(Message message) {
        return message instanceof LaneMessage.Fetch
                || message instanceof HoldingsMessage.AskLastTips
                || message instanceof LogMessage.FetchBlocks
                || message instanceof LogMessage.FetchHistory
                || message instanceof LogMessage.FetchPage
                || message instanceof LogMessage.ClaimBequest
                || message instanceof OpeningMessage.Want;
    }

    public static boolean gives(Message message) {
        return message instanceof LaneMessage.Batches
                || message instanceof HoldingsMessage.LastTips
                || message instanceof LogMessage.Blocks
                || message instanceof LogMessage.OfferSnapshot
                || message instanceof LogMessage.SnapshotPage
                || message instanceof LogMessage.Bequeathed
                || message instanceof OpeningMessage.Whole;
    }
}
