package gavel.node.port;

import java.util.Optional;

/**
 * One request to the API, as HTTP or frames carry it. Only {@link #execute} and {@link #after} are for any thread, and
 * the rest is for the connection's event loop. Only the first reply counts.
 */
public interface Incoming {
    /** Takes a body as it arrives. */
    interface BodyReader {
        void add(byte[] part);

        void end();

        /** The rest will never come. */
        void abandon();
    }

    /** At least as many as the query has, without decoding it. */
    static int parametersIn(String address) {
        int count = 0;
        for (int at = address.indexOf('?'); at >= 0 && at < address.length(); at++) {
            char next = address.charAt(at);
            count += next == '?' || next == '&' || next == ';' ? 1 : 0;
        }
        return count;
    }

    Caller caller();

    /** For any thread. */
    Charge charge();

    boolean isPost();

    /** The path, and the query if there is one. */
    String address();

    Optional<String> authorization();

    boolean wantsWire();

    /** Call it before the request's handler returns, or the body is lost. */
    void readBody(BodyReader reader);

    /** Runs {@code step} on the connection's event loop. */
    void execute(Runnable step);

    /** The same after a wait. Returns what cancels it. */
    Runnable after(long delayMs, Runnable step);

    /** Tells a client that wants to know that its entries have been taken, ahead of the reply. */
    void notice(byte[] outlook);

    /** Has the reply say that this process may lack the latest orders. For any thread. */
    void markWithoutQuorum();

    /** An empty body is sent as 204. */
    void reply(byte[] body);

    /** Sends one reply of several. Only frames can carry more, so otherwise it is the last. */
    default void replyInPart(byte[] body) {
        reply(body);
    }

    /** An empty reply that nobody waits for, and that may stay here until the connection next sends something. */
    default void replyLazily() {
        reply(new byte[0]);
    }

    void reply(String mediaType, SharedBody body);

    /** Ends it with an error, which {@code json} gives as RFC 9457 has it. */
    void fail(int status, String detail, byte[] json);
}
