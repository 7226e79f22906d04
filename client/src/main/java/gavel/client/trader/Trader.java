package gavel.client.trader;

import gavel.client.Client;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.tally.LotResult;
import java.time.InstantSource;
import java.util.List;

/** One account at work on one cluster. Thread-safe. */
public final class Trader {
    private final AccountFolder folder;

    public Trader(Client client, AccountFolder folder) {
        this(client, folder, InstantSource.system());
    }

    /** @param given says when a request was given. Of two that overlap in one folder, the later stands */
    public Trader(Client client, AccountFolder folder, InstantSource given) {
        this.folder = folder;
    }

    /** One whose amounts nobody can read back with the key. Only its own folder has them until the close. */
    public static Trader writeOnly(Client client, AccountFolder folder) {
        throw new UnsupportedOperationException();
    }

    public String name() {
        return folder.name();
    }

    public AccountFolder folder() {
        return folder;
    }

    public AccountInfo account() {
        throw new UnsupportedOperationException();
    }

    public AccountInfo countedAccount() {
        throw new UnsupportedOperationException();
    }

    /** Asks the cluster for every auction, oldest first, and keeps the answer for {@link #knownAuctions}. */
    public List<AuctionInfo> auctions() {
        throw new UnsupportedOperationException();
    }

    /** As the folder last heard them. It asks nothing, so it serves in an outage. */
    public List<AuctionInfo> knownAuctions() {
        throw new UnsupportedOperationException();
    }

    /** The known auctions that have not ended and where {@link Bids#resend} has something to do. It asks nothing. */
    public List<AuctionInfo> unfinished() {
        throw new UnsupportedOperationException();
    }

    /** The same for every call about one auction. It asks nothing. */
    public Bids bids(AuctionInfo auction) {
        throw new UnsupportedOperationException();
    }

    public void warmUp() {}

    public List<LotResult> winnings(AuctionInfo auction) {
        throw new UnsupportedOperationException();
    }
}
