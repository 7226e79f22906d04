package gavel.client.trader;

/**
 * Something that is usually a mistake, and is sent only with the trader's {@link Consent}.
 *
 * @param id the same whenever this slip is found in the same request, so that consent can be given to it alone
 * @param message says where and what it is, and not how to allow it
 */
public record Slip(Kind kind, String id, String message) {
    public enum Kind {
        /** An amount outside the lot's listed range. */
        RANGE,
        /** A deposit so near its amount that it gives the amount away. */
        DEPOSIT,
        /** A new bid beside another on its lot. */
        FURTHER,
        /** A bid is placed although its exposure elsewhere, or a cancelled listing of its auction, could not be read. */
        UNREAD
    }

    static Slip about(Kind kind, String subject, String message) {
        return new Slip(kind, kind + " " + subject, message);
    }
}
