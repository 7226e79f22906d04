package gavel.rehearsal.traders;

import gavel.client.Client;
import gavel.client.trader.Trader;
import gavel.protocol.api.AuctionInfo;
import java.util.function.LongSupplier;

/** A desk with its page open. The command line's module provides it as a service, since the desk is there. */
public interface DeskPage {
    /**
     * Makes the calls that the page makes, at its pace, until it has shown the awards or the thread is interrupted.
     *
     * @param changes counts the changes of the account's bids, which the page would see in the folder
     */
    void keepOpen(Client client, Trader trader, AuctionInfo auction, LongSupplier changes) throws InterruptedException;
}
