package gavel.core.receipt;

/**
 * Where a client's request came from.
 *
 * @param connection the same for all of one connection's requests, and for no other's
 * @param known whether the connection has proved an account, or has had a receipt
 * @param notice tells the client that its entries wait with everyone's, so that a copy would gain nothing
 * @param waitedNs since the request reached the port
 * @param keep how many of its last entries are to keep their places if they meet an outage
 */
public record Sender(long connection, boolean known, Runnable notice, long waitedNs, int keep) {
    public Sender(long connection, boolean known) {
        this(connection, known, () -> {}, 0, 0);
    }
}
