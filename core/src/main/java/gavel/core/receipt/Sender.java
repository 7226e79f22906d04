package gavel.core.receipt;

/**
 * Where a client's request came from.
 *
 * @param connection the same for all of one connection's requests, and for no other's
 * @param known whether the connection has proved an account, or has had a receipt
 * @param notice tells the client that its entries are in a batch that has left, so that a copy would gain nothing
 */
public record Sender(long connection, boolean known, Runnable notice) {
    public Sender(long connection, boolean known) {
        this(connection, known, () -> {});
    }
}
